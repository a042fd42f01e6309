# script-in-a-linked-folder-writes-to-the-users-files

**Found by** a model tester.

**How it showed.** With `fsw -> ../fsw`, a script in that folder wrote beside its real self.

**Cause.** Only a script whose canonical path was in the working directory ran from the copy.

**Fix.** So does one that is named by a path in it.

**Cost.** None. A script that is named by a path outside it still runs from its real place.

**Test.** `test_a_script_behind_a_link_runs_from_the_copy`, in `tests/system/tools/test_working_copies.py`.
