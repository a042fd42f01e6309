# Later readings cancel an overrun's gap (open)

**Found by** a model tester of the gateways' waiting guesses. 0.8.0 did not have it.

**How it showed.** The reader's queue overflows while the standby is deaf. 100 ms later the reader leaves, or loses its segment. None of 6 lost frames is told.

**Cause.** A guess waited 400 ms even in a gateway that was leaving. And any reading that this gateway has not heard is taken off it, of whatever time.

**Tried.** Settling the guesses in `Guesses::act` once the gateway is going changed nothing, and is undone.

**What is left.** Only readings up to the first delivered frame that it heard after the overrun can explain one.

**Test.** `test_the_gap_of_a_full_queue_outlasts_a_later_fault`, a known failure.
