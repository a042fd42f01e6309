# stock-adapters-deliver-a-frame-misread-as-another-streams

**Found by** a tester (a model that wrote none of the code).

**How it showed.** On the shipped flatsat, 9 of 30 frames that were misread as another stream's were delivered.

**Cause.** A node with a frame on offer in a stock adapter, or one that was leaving, never sent a complete veto. An objection could also wait behind its node's slow frame for longer than the readers did.

**Fix.** A node withholds its complete veto only if an attempt may have failed since its log was last confirmed. It completes its veto even after it has lost its log. Readers wait until the bus has been idle, which shows that every adapter has emptied.

**Cost.** On a busy bus, deliveries wait for the end of the busy stretch, and `analyze` counts that.

**Test.** `VetoSweep.NoLoneMisreadingIsDelivered`.
