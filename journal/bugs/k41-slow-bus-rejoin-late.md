# k41-slow-bus-rejoin-late

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** At 125 kbit/s with the bus 86% full, a restarted computer took up to 263 ms to rejoin, and with this release 282.

**Cause.** The 200 ms are 25,000 bit times there, of which 14% are free. A plea and a snapshot wait for an idle bus, and the snapshot, the clock's
readings and the rinse need most of what is free.

**Fixed in part.** Traces showed a second cause. A snapshot that more urgent frames held up for 24 ms was given up, and a second one then held up the rinse.
A part that has had no chance of the bus is no longer overdue. The slowest of those ten rejoins takes 203 ms, and two are late. Of 3,000 campaign seeds one is cured, and none is new.
Test: `test_a_snapshot_that_is_only_held_up_is_not_sent_twice`.

**What is left.** The rinse could use the gaps between a snapshot's parts, as it did in 0.4.0. But until the snapshot is whole only 16 bits show that the group has
this node's plan (K14). Ranking them above more data would spend that data's deadlines, and the analysis would have to count it.

**Test.** `test_a_computer_rejoins_a_full_slow_bus_in_time`, an expected failure.
