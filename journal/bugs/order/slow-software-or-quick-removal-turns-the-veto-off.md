# slow-software-or-quick-removal-turns-the-veto-off

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Every misreading was delivered if `reaction_us` was over about a tenth of `removal_ms`.

**Cause.** A node had one timer for all that it held back, so the plan dropped the wait if one round's could run into the next. A deadline also ended any wait.

**Fix.** Each round has its own wait, and nothing shortens it: see [the rule](../../veto-without-exceptions.md).

**Cost.** Such vehicles deliver up to two reactions later.

**Test.** `VetoSweep.NoLoneMisreadingIsDelivered`.
