# pool-stop-leaves-green-junit-and-ok

**Found by** a tester, a model that did not write the code.

**How it showed.** After `pool stop`, JUnit, `summary.json` and `status` passed a vehicle that had flown 0.02 s of 100.

**Cause.** Only the logbook knew of the stop, and that is deleted at the fleet's end.

**Fix.** A stop that shortens the flight is recorded as an interruption. The escort now reports a real signal itself, so the two are not confused.

**Cost.** None.

**Test.** `test_pool_verdicts.py`: `test_a_stopped_fleet_is_incomplete_in_every_output`.
