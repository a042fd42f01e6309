# hand-attached-program-senses-zero: a program got no outputs of the plant

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** Attached by hand to a node without `program`, it sensed 0 for the whole run.

**Cause.** Outputs go only to nodes that have a `program` in the file.

**Fix.** In a vehicle with a plant, the bus refuses such a program and names the setting.

**Cost.** It is refused even if it never senses.

**Test.** `test_lost_links.py`: `test_a_program_that_is_not_wired_to_the_plant_is_refused`.
