# branch-loses-the-file-locks-that-its-programs-hold

**Found by** a model tester.

**How it showed.** In a branch, a second program took a lock that the first held.

**Cause.** A copy opens its files anew, which drops their locks. A fork also loses timers and waiting signals, and shares a daemon that has left its parent.

**Fix.** Each of these is looked for before the fork, and is a reason to fly the run afresh. The trunk adopts orphans, so that it can see daemons.

**Cost.** Such programs are replayed, which is slower.

**Test.** `test_a_branch_gives_what_an_ordinary_run_does`, in `tests/system/tools/test_branches.py`.
