# Two absent gateways tell too little

**Found by** a model tester of the gateways' new accounts of absences. 0.8.0 told too much on this input, and too little with 8 streams or more.

**How it shows.** An outage excludes both gateways, and each is deaf for another part of it. A stream is told of 82 of 122 lost frames, and a rare one of none.

**Cause.** The frames of the gateway that is excused become guesses, from which the other's counts are taken without sums.

**Fix.** The gateway that went last reports the silences in which it may have missed frames, and the other counts what it heard in those. See [Forgetting only at the other's word](../../gateway-doubts.md).

**Test.** `test_two_gateways_that_were_out_and_deaf_in_turn_tell_of_every_frame`.
