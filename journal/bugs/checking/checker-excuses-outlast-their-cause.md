# checker-excuses-outlast-their-cause

**Found by** a model that was fixing the core, and did not write the checkers.

**How it showed.** Both checkers passed a leaver's `unknown` if the group restarted up to a second later. And after an excess of its rate, a stream
could lose its Timeliness again, long after, by its declared jitter. So neither saw slow-stream-refused-long-after-a-surge.

**Cause.** The first excuse was for a core whose leavers did not wait. In the second, what followed the excess had used up the bucket's room for jitter, which drains only by the clocks' drift.

**Fix.** The first is gone. The bucket is emptied at the first submit after the 500 ms that keeps its distance from the last. Every other excuse in `src/verify` was read against the promises, and has its clause.

The note that a run was past a stated limit also counted a disk as lost for as long as its computer's rejoin took. That now ends with the 200 ms. The note changes no verdict.
It is still given too readily for an old disk, and under a retention limit, since it counts the whole log.

**Wrong turn.** Without that distance, a stream of 1 s was owed a message that came 862 ms after the surge's last.

**Tests.** `Excuse.*`. `test_a_leaver_may_give_up…` had asserted the first excuse, and now asserts the breach.
