# rejoined-standby-drops-a-reading-like-its-last-before-the-absence

**Found by** a tester (a model that did not write the code), at a3f07604. Its input is `shared/bugs/rejoined-standby-drops-a-reading-like-its-last-before-the-absence`.

**How it showed.** A valve said closed, open, closed. A standby that had missed the second dropped the third at its takeover.

**Cause.** Our new `ReadingLane` kept the last delivered bytes across an exclusion.

**Fix.** It forgets them.

**Cost.** None.

**Test.** `test_a_standby_forgets_what_it_delivered_before_an_absence`.
