# outside-kill-while-starting-is-blamed: a program that was killed as it loaded was blamed

**Found by** a tester, a model that did not write the code, at b8ef1beb.

**How it showed.** SIGKILL before it attached made a wrapped program fail with status 137, and at the first start got the whole run refused.

**Cause.** Only the process that attached showed that a script wraps it. And any first start that ended without a failure counted as a wrong `program`.

**Fix.** A program counts as wrapped until one of its lives has shown that it is not. A first start that is killed from outside leaves the node off, as a later one does.

**Cost.** A bare program that itself exits with 129, 130, 131, 137 or 143 before it has ever attached passes for killed. The run names it as never started.

**Test.** `test_dying_programs.py`: `test_a_program_that_is_killed_as_it_loads_has_not_failed`, and `test_its_own_status_passes_for_no_signal_in_a_restart` as its control.
