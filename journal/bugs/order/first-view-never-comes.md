# first-view-never-comes

**Found by** `campaign --stock`, seed 12861, at 760a1034.

**How it showed.** A vehicle of five computers at 125 kbit/s never installed a view, without any fault.

**Cause.** Its rinses outlasted a stall, so computers gave up their logs, and two got votes again from a carry. In a first era, a node that has had a snapshot gets its time only from the first view,
and cannot join before. But only a computer that was joining would beat, so no beat had a majority.

**Fix.** A computer with a vote and no time beats as soon as any node is joining. With stock adapters the log is also nudged on during the rinses.

**Tests.** `Stand.BeforeTheFirstViewLeavesAnHeirThatBeatsWithoutTheTime`, and two runs in `tests/system/flatsat/hard`.
