# new-plant-input-refuses-a-resume

**Found by** a tester (a model), as a lead.

**How it showed.** A run with devices could not be resumed once its plant had gained an input. The message said that a segment had changed.

**Cause.** A device's wire names a value of the plant by its number, and a new input renumbers every output. The segments were compared with those numbers in them.

**Fix.** Wires are left out of the comparison, and are taken from the new file, as the plant is.

**Cost.** None.

**Test.** `test_a_run_with_devices_resumes_after_its_plant_gains_an_input`.
