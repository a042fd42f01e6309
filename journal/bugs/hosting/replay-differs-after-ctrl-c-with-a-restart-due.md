# replay-differs-after-ctrl-c-with-a-restart-due: the replay had a restart that the run lacked

**Found by** a tester, a model that did not write the code.

**How it showed.** A crashed node's restart fell due while the run wound up after Ctrl-C. The run had no restart and its replay had one, with no warning.

**Cause.** Once interrupted, the bus waited for no process to attach. The replay is not interrupted, and waited.

**Fix.** The bus waits up to 5 s for a restart after Ctrl-C. If it gives one up, the run is marked inexact.
Dropping every restart after the end of submits would also have made the two agree, but would change runs that nobody interrupts.

**Cost.** Ctrl-C takes 5 s longer if a program hangs as it restarts.

**Test.** `test_replay_command.py`: `test_a_restart_that_falls_due_after_ctrl_c_is_replayed_unless_it_hangs`.
