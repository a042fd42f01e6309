# a-bad-cable-escapes-blame (K57, K21; partly open)

**Found by** earlier searches of the gates, all by models.

**How it showed.** Beside a sound cable, repeated wrong bits on the other held Kestrel-9's attitude for 23 ms. A lone sender that met one flip in each attempt lost 27 frames, where the proofs allow 12.

**Causes and fixes,** from bit traces at each node. The model and the circuit have the same rules.

| cause | fix | what that gains |
| --- | --- | --- |
| Three flags in one error frame caused a roll call, which wiped the names. So nobody was ever blamed. | The names outlast the roll call, and a caller names a cable on which its call was void. | 23.3 ms to 1.5. Neither half does that alone. |
| A flip lengthened one node's flag. It was then a bit late, and flagged over the names. | Names are repeated in the error frame that this flag causes. | 4.5 ms to 1.3 |
| The only nodes that had seen the wrong bit flagged last, so they took themselves for followers and named nobody. | A node whose silence left an error unnamed speaks up next time. | 27 frames to within the proofs' allowance |
| A node that had started, or been cut off, needed k + 1 blames of its own. | The others tell it. This is the patch from [worst-attitude](../../worst-attitude.md). | `attitude-beside-a-noisy-bus` and `attitude-behind-lost-frames` keep their deadline. |

**Wrong guesses.** Telling made `slow-restart` slower, as it had before. We first halved the time for which a told node shuts the cable, which changed nothing.
The trace showed that one flip can forge the telling, and that nodes heeded it against their own blames. So it is not believed if it comes over a cable that was blamed in the last window. A forgery over a cable without blames still works.

**Cost.** Three flip-flops. Other turns of `aimed.slow-restart` now show its known bug. `test_the_log_holds_only_views…` passed by chance, and now sweeps the burst's length.

**Open.** If the bad cable lacks one bit, adds another and then hides the acknowledgement, the sound one is named: 3.5 ms, in 1 of 800 drawn sets of flips. That is `test_a_bus_that_also_hides_the_acknowledgement_costs_no_deadline`.
The slowest of 12 climbs of 700 steps takes 5.5 ms. That is the wait for vetoes and then a paused receiver, and not the gates.

**Tests.** `test_wrong_bits_that_reach_into_the_error_frame_cost_no_deadline`, `OneFlipInEveryAttempt.CostsALoneSenderNoMoreThanTheAnalysisAllows` and `JoinedMedia.ANodeThatMissedTheBlamesCostsOneFrameMore`.
