# branch-keeps-the-trunks-file-in-a-private-mapping

**Found by** a model tester.

**How it showed.** A program that had mapped a file privately did not see, in a branch, what was then written to that file.

**Cause.** The fork's mapping is still of the trunk's file. Only shared mappings were a reason to replay.

**Fix.** So is any mapping of one of the run's own files, unless it is a loaded library.

**Cost.** Such programs are replayed.

**Test.** `test_a_branch_gives_what_an_ordinary_run_does`, in `tests/system/tools/test_branches.py`.
