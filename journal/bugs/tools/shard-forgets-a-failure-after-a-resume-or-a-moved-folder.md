# shard-forgets-a-failure-after-a-resume-or-a-moved-folder

**Found by** a tester, a model that did not write the code.

**How it showed.** After a resume of another length, or once the failed vehicle's folder had been moved, a shard with programs flew it afresh and passed.

**Cause.** Our fix asked only the ledger whether the job was the same, and only the folder whether it had failed.

**Fix.** Either will do: a failure in the same job's ledger, or a failed run of which some part was this very flight.

**Cost.** None.

**Test.** `test_a_shard_keeps_a_failure_through_a_resume_or_a_move`.
