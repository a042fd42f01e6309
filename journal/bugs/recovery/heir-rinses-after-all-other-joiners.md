# heir-rinses-after-all-other-joiners

**Found by** the harsh run `forgetful-voter`, when another fix moved its frames.

**How it showed.** At 125 kbit/s, a carry's heir took 260 ms to rejoin.

**Cause.** A computer with a vote rinsed with frames of its own, so that somebody would be left to acknowledge them. They waited for all the other joiners' rinses and asks.

**Fix.** An heir shares the joiners' frames while another computer is a member and the log moves.

**Cost.** None known.

**Test.** Seed 1 of `forgetful-voter`, in `test_every_promise_holds`.
