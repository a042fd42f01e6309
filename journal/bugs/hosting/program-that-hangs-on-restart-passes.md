# program-that-hangs-on-restart-passes: a hang before attaching was no failure

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** After 120 s the node stayed dead, and the run exited with 0.

**Cause.** An overdue start only printed a line. A program that never exited after the run was likewise killed without blame.

**Fix.** Both are a `hang`, and the process is killed then. A restart may take four stall limits of processor time and sleep, plus twice the
node's slowest start.

**Cost.** A program that has not exited 30 s after the run now fails it.

**Test.** `test_dying_programs.py`: `test_a_program_that_hangs_as_it_restarts_has_failed` and
`test_a_program_that_hangs_after_the_run_has_failed`.
