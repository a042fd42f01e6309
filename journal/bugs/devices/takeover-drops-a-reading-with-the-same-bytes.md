# takeover-drops-a-reading-with-the-same-bytes

**Found by** a sweep, `experiments/gateway_sweep.py`.

**How it showed.** A device sent equal frames, the active gateway failed, and fewer were delivered than sent.

**Cause.** After a delivery the standby doubted every frame up to the last with those bytes.

**Fix.** What has been delivered need only be a subsequence of what was sent, and the earliest match keeps that true. So a delivery now doubts only up to the first equal frame that is not yet doubted.

My first version doubled a reading in 3 of 900 runs. After a stall a delivery comes before its frame, and it matched an old frame from before the standby's join. The count was then one too high for good. Such deliveries are now set against the frames that follow.
A surplus that lasts for 500 ms is also given up, since the other gateway would have skipped by then.

A tester (a model) then showed that one last-bit error left the standby a frame to claim with, so that an old reading could follow a newer one: `one-last-bit-error-deposes-a-healthy-gateway-and-delivers-a-stale-reading`.
So an equal frame that waited at a delivery is no ground for a claim, and one that follows within half a gap is taken for a retransmission.

**Still open** (equal-frames-are-counted-only-for-500-ms). If equal frames always come faster than a delivery takes, the surplus is real, and is given up all the same: `test_equal_frames_that_outpace_a_delivery_are_counted_at_a_late_takeover`.
Without that limit any miscount would last for good, and double a reading at a takeover hours later. The time of each reading's frame on the main bus would settle it, but the stack does not give that.

**Cost.** If the active gateway missed an equal frame just before it failed, the standby makes that one up with a frame that has crossed. The count is right, but the checker went by the frames' times and called it a repeat, in 1 of 1,000 runs with several faults.
It now does so only if no equal frame is left that has not crossed: see [the changed tests](../../changed-tests.md).

**Test.** `test_frames_with_the_same_bytes_are_counted_at_a_takeover`, `test_a_retransmission_that_only_the_standby_hears_twice_is_passed_on_once`, `test_an_equal_frame_that_the_active_gateway_missed_causes_no_claim`, `test_a_standby_that_joined_and_stalled_passes_on_no_equal_frame_twice` and `test_equal_frames_that_the_active_gateway_missed_are_not_passed_on_once_too_often`.
