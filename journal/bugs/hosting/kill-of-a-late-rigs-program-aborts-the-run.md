# kill-of-a-late-rigs-program-aborts-the-run

**Found by** a test of the clients (a model that did not write the code), at 48a7129e.

**How kill-of-a-late-rigs-program-aborts-the-run showed.** A program that was killed as it first loaded, on a rig that came late, ended the whole run with status 2 and no verdict.

**Cause.** A program that never attaches was bad input, however far the run was.

**Fix.** Only the first launch can refuse the run. Later, a kill is a crash, and any other end or a hang is a failure of the program.

**Cost.** None.

**Test.** `test_late_rigs.py`.
