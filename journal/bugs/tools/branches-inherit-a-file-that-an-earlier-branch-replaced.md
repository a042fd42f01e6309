# branches-inherit-a-file-that-an-earlier-branch-replaced

**Found by** a model tester.

**How it showed.** A file that one branch had replaced by another of the same age stayed so in later branches, and a failing program passed.

**Cause.** The mirror compared only modification times.

**Fix.** A copy is used again only if both it and its original have the inode and time of change that they had.

**Cost.** Two `lstat`s for each name in each branch.

**Test.** `test_a_branch_gives_what_an_ordinary_run_does`, in `tests/system/tools/test_branches.py`.
