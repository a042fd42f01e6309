# pool-status-says-ok-for-a-vehicle-that-it-showed-as-failed

**Found by** a tester, a model that did not write the code.

**How it showed.** `status` said "finished ... ok" of a vehicle that it had shown as failed before the pool lost its disks.

**Cause.** It wrote the failure in the logbook, but never read it. Nor did the restored deed have it.

**Fix.** Every line of the roll carries the logbook's failure, whatever its state. The command adds that failure to the deed, so no replay lands as a pass.

**Cost.** None.

**Test.** `test_pool_verdicts.py`: `test_status_keeps_a_failure_that_the_whole_pool_has_forgotten`.
