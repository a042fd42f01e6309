# report-of-a-live-run-calls-retention-a-loss

**Found by** a tester (a model that wrote none of the code).

**How it showed.** On a running vehicle with a retention limit, 4 of 168 reports said that accepted messages were lost. `check` never did.

**Cause.** Three commands each had their own steps for judging a folder. Those of `report` did not allow for a segment that is dropped during the scan.

**Fix.** `check`, `report` and a fleet's roll share `store::stored_verdict`.

**Cost.** None.

**Wrong guess.** The first test froze the report at ever fewer of its reads, missed the scan, and passed without the fix.

**Test.** `test_a_report_calls_nothing_lost_that_is_dropped_as_it_reads`, which fails without the fix.
