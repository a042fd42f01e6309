# kill-of-stopped-node-is-backdated: a killed node seemed to resume

**Found by** a follow-up of leads in the core (a model that did not write the code), at 59ef98c9.

**How it showed.** After `SIGSTOP` and `SIGKILL` the history had a `resume`, and a `crash` dated 600 ms back.

**Cause.** A killed process leaves its stop to die, which looked like `SIGCONT`. And any node that died in the turn that ended a pause was
dated at its turn before the pause.

**Fix.** A process with `SIGKILL` pending, or whose threads are all exiting, is gone. A node that resumes is caught up to that instant.

**Cost.** None.

**Test.** `test_dying_programs.py`: `test_a_stopped_program_that_is_killed_never_resumes` and
`test_a_program_that_dies_as_its_pause_ends_has_its_crash_then`.
