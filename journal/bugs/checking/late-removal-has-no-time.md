# late-removal-has-no-time

**Found by** a model that read the known failures, and did not write the checker.

**How it showed.** Runs that broke `removal-time` had `max_removal_us` = 0, and "no node was removed". Their pins held no time.

**Cause.** Only a view that ended the wait was timed. The node can come back first, the member that counts it can leave, or the run can end.

**Fix.** A removal that is overdue counts for as long as a member that owes a view still has the node in its own.

**Test.** `Removal.ThatNeverComesHasItsTimeInTheVerdict`.
