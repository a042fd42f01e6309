# cut-cable-calls-every-quiet-node

**Found by** a tester (a model that wrote none of the code).

**How it showed.** On a bus that was 80% full, one cut made control messages take 13.4 ms of their 10.

**Cause.** The first cycle of musters after the cut called all that the cable lacked. About 50 life-signs then went ahead of all prompt data.

**Open.** A cure was taken out again, since its one more call raises the bound of attitude in the model `all` by 0.1 ms, past the ceiling of its test. It is `experiments/cut-tested-with-few-calls.patch`. In it the computers call f + 1 of them, and the rest only if none answers. A cut cable then costs no more than a dead one. [The options](../../limits-of-load.md#a-cut-cable) have the figures and the cost.

**Test.** `test_a_cut_in_one_cable_costs_a_full_bus_no_deadline`, which is an expected failure.
