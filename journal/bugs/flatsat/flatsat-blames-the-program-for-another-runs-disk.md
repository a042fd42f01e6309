# flatsat-blames-the-program-for-another-runs-disk: a late refusal ends the program's process

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** A computer with a program was started early in yesterday's folder. It exited with 1, and that run then failed `check` with PROGRAM FAILED.

**Cause.** The refusal is raised inside the program's process, and the command took any status but 0 for the program's failure.

**Fix.** The node marks the refusal in its life's times. The command then exits with 2, and notes no failure.

**Cost.** The times file has 8 more bytes, which read as zero in an older one.

**Test.** `test_a_late_refusal_of_a_disk_is_not_the_programs_failure`.
