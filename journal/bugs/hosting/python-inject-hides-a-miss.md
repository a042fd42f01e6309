# python-inject-hides-a-miss: `Simulation.inject` dropped "had no effect"

**Found by** a tester, a model that did not write the code, at b8ef1beb, as a lead.

**How it showed.** A fault without effect went by in silence. Only `Run.output` had it, after `wait`.

**Cause.** The command's answer was thrown away.

**Fix.** That answer goes to standard error. It does not raise, since tests that were written for 0.4.0 may inject such faults.

**Cost.** None.

**Test.** `test_dying_programs.py`: `test_python_says_that_an_injected_fault_had_no_effect`.
