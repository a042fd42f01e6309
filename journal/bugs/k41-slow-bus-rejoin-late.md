# k41-slow-bus-rejoin-late

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** At 125 kbit/s with the bus 86% full, a restarted computer took up to 263 ms to rejoin, and with this release 282.

**Cause.** The 200 ms are 25,000 bit times there, of which 14% are free. A plea and a snapshot wait for an idle bus, and the snapshot, the clock's
readings and the rinse need most of what is free.

**Not fixed,** and nothing was tried. Ranking them above more data would spend that data's deadlines, and the analysis would have to count it.

**Test.** `test_a_computer_rejoins_a_full_slow_bus_in_time`, an expected failure.
