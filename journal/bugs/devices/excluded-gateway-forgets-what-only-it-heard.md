# An excluded gateway forgot what only it had heard

**Found by** a model, with `experiments/gateway_gaps.py`. 0.8.0 had it too.

**How it showed.** One gateway was cut off or stalled, and the other lost its segment or rebooted meanwhile. No gap told of those frames, and the checker passed the run.

**Cause.** A gateway that found the other in the view forgot all frames of its absence. The checker asked gaps only of gateways that had stayed members, and only for the first half of a queue.

**Fix.** It forgets them only once the other has reported them as covered. See [Forgetting only at the other's word](../../gateway-doubts.md). The checker keeps a debt for each gateway that lives on.

**Tests.** `test_a_gateway_that_was_out_tells_of_the_frames_that_the_other_has_missed`, `test_a_gateway_that_was_out_tells_of_the_frames_of_the_others_reboot` and `test_the_checker_asks_a_gap_of_an_excluded_or_stalled_gateway`.
