# run-hangs-when-a-forked-worker-outlives-its-program: a dead program's socket stayed open

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** Bus time stood still for as long as the worker lived.

**Cause.** The bus waited for a hang-up, and did nothing about a process that was gone.

**Fix.** A process that is gone, or that its launcher says has ended, is dropped once all that it sent has been read.

**Cost.** Over TCP that takes 1 s.

**Test.** `test_dying_programs.py`: `test_a_worker_that_outlives_its_program_does_not_hold_the_run_up`.
