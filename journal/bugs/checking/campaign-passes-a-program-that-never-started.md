# campaign-passes-a-program-that-never-started: a false pass at the documented gate

**Found by** a tester, a model that did not write the code, at f39cfcad. The fix of `outside-kill-while-starting-is-blamed` had caused it.

**How it showed.** A program was killed as it loaded, in every run. `campaign` said `programs_passed`, `fleet` did not name it, and `Simulation.wait()` raised nothing.

**Cause.** Those three relied on such a run being refused. Once it went on, only a single run's summary and JUnit said what was missing.

**Fix.** The bus counts the programs that it tried to start and that never attached, as `programs_unattached`. That leaves out a node which the scenario keeps off. A campaign refuses
the vehicle if its first look shows one, and later fails the run as `simulator/untried`. `Simulation.wait()` raises `KestrelError`. A fleet names them in its output and in `programs_not_started`.

**Cost.** None. `run` and `fleet` still exit with 0 and say "Not judged", since a kill from outside is no failure.

**Tests.** `test_untried_programs.py`.

A tester of this fix (a model) found that leaving the `with` block without `wait()` still passed such a program (with-block-passes-a-program-that-never-started). Both now look at the same summary. `test_a_python_driver_is_told` has that case.
