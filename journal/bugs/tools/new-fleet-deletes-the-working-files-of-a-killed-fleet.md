# new-fleet-deletes-the-working-files-of-a-killed-fleet

**Found by** a model tester.

**How it showed.** A new fleet set a killed one aside without what its programs had written, and deleted that.

**Cause.** Only a resume gathered a leftover copy.

**Fix.** A copy is gathered before its run is set aside, and before it is ever removed.

**Cost.** None.

**Test.** `test_a_copy_is_private_and_a_new_fleet_keeps_a_killed_ones_files`, in `tests/system/tools/test_working_copies.py`.
