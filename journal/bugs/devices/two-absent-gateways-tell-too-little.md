# Two absent gateways tell too little (open)

**Found by** a model tester of the gateways' new accounts of absences. 0.8.0 told too much on this input, and too little with 8 streams or more.

**How it shows.** An outage excludes both gateways, and each is deaf for another part of it. A stream is told of 82 of 122 lost frames, and a rare one of none.

**Cause.** The frames of the gateway that is excused become guesses, from which the other's counts are taken without sums.

**What is left.** Keep sums for the time when both were out, or read the missed stretch of the log. The change stays, since the bugs that it cures need one fault or none.

**Test.** `test_two_gateways_that_were_out_and_deaf_in_turn_tell_of_every_frame`, a known failure.
