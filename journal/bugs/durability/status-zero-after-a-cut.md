# status-zero-after-a-cut

**Found by** a tester (a model), as a lead that nobody traced.

**Showed:** a computer came back from a cut of 300 ms, and its `to_refill` was 0 for 3 ms, although it lacked 309 entries. So was that of `status`.

**Cause:** it heard a majority again before it found that it had been removed, and showed the census from before the cut.

**Fix:** after any time without a quorum, the figures are at least 1 until its log has moved on. The others' `to_refill` is at least 1 from its first plea, where it used to wait for the view.

**Cost:** none on the wire.

**Test:** `test_a_computer_that_is_back_from_a_cut_does_not_say_0_before_its_refill`. The others' figure has no test.
