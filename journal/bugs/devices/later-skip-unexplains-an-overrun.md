# A later skip undoes the explanation of an overrun (open)

**Found by** a model tester of [gateways' doubts](../../gateway-doubts.md). It is a regression of 1cc799fa, before which the input was exact. 0.8.0 told such gaps even without the skip.

**How it showed.** The reader stalled for 9 ms with `rx_queue = 8`, and lost one frame. A device was then quiet for 10 ms. One stream was told of 2 for 1, and another of 1 for 0. It took 3 of about 370 such stalls.

**Cause.** By reading: `Guesses::on_gap` takes `missed_after` off the other's count. A device's own pause looks like missed frames, so the other's true gap explains nothing.

**To try.** Take off only silences that the other gateway did not share.

**Test.** `test_a_skip_after_a_full_queue…`.
