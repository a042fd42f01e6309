# kill-in-a-refill-under-retention-breaks-recovery

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A run with a retention limit was killed just as a replaced disk began to refill. Its resume reported `refill-time`, although that disk had every retained entry. That took 8 of 45 kills.

**Cause.** The new disk had taken over a higher limit, and the kill took that drop out of the record. The next inventory names the limit too. The search for losses read it there, but the model of the refill did not, and waited for entries below it.

**Fix.** `Refill` takes a limit from an inventory as it does from a drop. A limit that is too high is still caught at the run's end, by the retention time.

**Cost.** None.

**Test.** `Refilling.ADiskNeedNotBeRefilledBelowTheLimitThatItStartsWith`, which fails without the fix.
