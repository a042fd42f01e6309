# fast-clock-keeps-an-excess-alive

**Found by** a second reader of the changed tests, a model that did not write them.

**How it showed.** A stream had exceeded its rate once. Long after the 500 ms, a small correction of its sender's clock counted as another excess, and a late message was excused.

**Cause.** Both checkers count afresh from the first submit that keeps its distance from the last. That distance had no allowance for drift, so a sender with a fast clock and no jitter never kept it.

**Fix.** It allows for `clock_ppm`, as the bucket does. It costs nothing.

**Test.** `Excuse.OfAnExcessDoesNotReturnAtASenderWhoseClockIsFast`.
