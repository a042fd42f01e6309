# retention-keeps-less-than-its-span: views counted against the span

**Found by** a test of the disks and durability (a model that did not write the code), at 59ef98c9.

**How it showed.** With `disk_retention_s = 30` and a node that restarted five times a second, the log kept 26 s.

**Cause.** The span was a count of positions at the declared rates. Views take positions too, admission allows 1% more by a clock that may
be fast, and its allowance begins afresh in each life.

**Fix.** Only messages count, at the admitted rate, for the span and a deadline. Each view that admits a node adds that node's bursts
(`disk/retention.cpp`).

**Cost.** A little more is kept. A sender that keeps restarting and sends less than its bursts stops the dropping for as long. The first
seal of a life reads every kept segment, for its views.

**Test.** `Retention.*`; `test_views_do_not_shorten_the_span_that_retention_keeps`.

**Rejected.** A count of the frames that the bus could carry is always safe, but keeps 400 times the span on a quiet vehicle. A clock is
exact, but a computer that is never on for a whole span would drop nothing.
