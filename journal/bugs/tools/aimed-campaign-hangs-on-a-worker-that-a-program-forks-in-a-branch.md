# aimed-campaign-hangs-on-a-worker-that-a-program-forks-in-a-branch

**Found by** a model tester.

**How it showed.** A campaign stood still for good once a program in a branch had started a daemon.

**Cause.** The daemon inherited the copy's socket, whose end the trunk waited for.

**Fix.** The program that made the copy shuts the socket down, which ends it for all who hold it. For a program that is no copy, the end of its process counts.

**Cost.** None.

**Test.** `test_a_branch_gives_what_an_ordinary_run_does`, in `tests/system/tools/test_branches.py`.
