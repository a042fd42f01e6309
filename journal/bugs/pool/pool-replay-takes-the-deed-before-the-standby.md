# pool-replay-takes-the-deed-before-the-standby

**Found by** an audit of the tests, by a model.

**How it showed.** `test_a_standby_takes_over_without_starting_again` had failed now and then, and was changed to hold later copies back.

**Cause.** The dead owner's task goes to a third machine. After a short flight its replay catches up at once, and raced the standby for the deed on equal terms.

**Fix.** A copy that hears an older one which is ready waits three times as long. The test has its first form again.

**Cost.** None.

**Test.** `test_pool_fleets.py`: `test_a_standby_takes_over_without_starting_again`.
