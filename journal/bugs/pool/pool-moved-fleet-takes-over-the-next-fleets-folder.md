# pool-moved-fleet-takes-over-the-next-fleets-folder

**Found by** a tester, a model that did not write the code.

**How it showed.** A pooled fleet's `--out` was moved. It landed in the next fleet's folder of that name, and deleted that fleet's papers.

**Cause.** Its command read and wrote by the path alone.

**Fix.** It holds the folder, and checks before each use that the path still leads there. If not it exits with 2, and the vehicles fly on.

**Cost.** None.

**Test.** `test_pool_verdicts.py`: `test_a_fleet_whose_folder_is_moved_leaves_the_next_one_of_that_name_alone`.
