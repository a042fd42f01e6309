# Later readings cancel an overrun's gap

**Found by** a model tester of the gateways' waiting guesses. 0.8.0 did not have it.

**How it showed.** The reader's queue overflows while the standby is deaf. 100 ms later the reader leaves, or loses its segment. None of 6 lost frames is told.

**Cause.** A guess waited 400 ms even in a gateway that was leaving. And any reading that this gateway has not heard is taken off it, of whatever time.

**Tried.** Settling the guesses once the gateway is going changed nothing by itself. A leaver has two reports left, and spent both on yielding.

**Fix.** The invariant is that *only frames from the time of an overrun can explain it*. A reading counts until a later frame of its stream has been passed on, a command if it was delivered by the stall's end, and a gap less the frames that this gateway has missed since.
A leaver settles its guesses, and reports its gaps in place of the reader's yield.

**Tests.** `test_the_gap_of_a_full_queue_outlasts_a_later_fault` and `test_the_gap_of_a_full_queue_is_not_cancelled_by_a_later_gap`.
