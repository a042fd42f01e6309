# stopped-launcher-hides-a-failed-program: a failed program passed

**Found by** a tester, a model that did not write the code, at 7c81d379.

**How it showed.** A program exited with 3 while its `kestrel node` was stopped. After 35 s the bus exited with 0, and had nothing under `not_judged`.

**Cause.** Only the launcher knows how a program ended. The bus gave up on it at a deadline, or when it was lost, and took no news for good news.

**Fix.** The bus waits for as long as a launcher on its machine is stopped. After Ctrl-C the deadline runs again. An end that it never learns, as from a launcher that was killed
or fell silent, is counted as `programs_unheard`. The summary has it under `not_judged`, JUnit skips the case, a campaign fails the run, and `Simulation.wait()` raises.

**Cost.** A bus does not end by itself while its launcher is stopped. `status` says whom it waits for.

**Tests.** `test_patience.py`: `test_a_stopped_launcher_hides_no_failed_program`. `test_untried_programs.py`: `test_an_end_that_no_launcher_told_of_is_not_judged`.
