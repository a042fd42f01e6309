# provoked-overhead-comes-off-the-spare-capacity

**Found by** a model's audit of the checker, in `shared/test-audit.md`.

**How it showed.** By reading. Only the published overhead without faults may come off the spare capacity, but the checker took off every vouch, beat, life-sign and announcement that was sent.
So the product's own frames could put a loss past the limit.

**Cause.** No figure had been published, so the checker measured the run that it was judging.

**Fix.** `analyze` prints the plan's overhead. From the first fault on, those frames count only up to that share of the channel. The figure is within 0.3 points of the measured one on 12 of the 13 example vehicles.
On `same-tick` it is 1.2 points too low, which makes the promise stricter there. The run's own start was not used as the measure, since a fault may begin at time 0.

**Test.** `Refilling.OverheadBeyondThePublishedShareGivesARefillNoMoreTime`.
