# wrapped-counter-is-blamed

**Found by** a tester (a model that did not write the code), with a device that babbled frames of one byte, all of it a counter.

**How it showed.** The checker called every later frame lost and untold, although each was delivered.

**Cause.** A reading stood for the oldest frame with its bytes. A babble has each value many times, so the match fell behind by whole laps of the counter, and never caught up.

**Fix.** A gateway keeps only the last frame before each turn, and its turns are at least `min_gap_ms` apart. So the checker keeps the earliest turn that the last reading can have had, and passes over equal frames that were replaced before the next.
That time is also no earlier than the gateway's joining, or the other's last reading. We did not take the newest equal frame, which would call a backlog's readings repeated.
In 400 campaign seeds of a pair with counters of 1 and 8 bits, `reading-lost` was in 14 runs before, in 12 while any fault began the count afresh, and in 5 now.

**Open.** In those five a gateway stalled or crashed during the babble, so its turns are not known. That is the known issue `equal-frames-in-a-babble`.

**Tests.** `test_readings_after_a_babble_are_not_taken_for_its_equal_frames`, `test_nor_are_they_if_the_babble_began_before_the_gateways_had_joined`.
