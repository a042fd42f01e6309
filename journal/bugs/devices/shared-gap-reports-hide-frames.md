# A report of many streams' gaps hid frames

**Found by** a model tester of the change that brought such reports.

**How it showed.** With 30 streams, an outage, and each gateway deaf for another 200 ms of it, 76 frames that a member had heard were neither delivered nor in a gap.

**Cause.** A shared report has no sums, and the other gateway took its counts off all the same.

**Fix.** The invariant is that *a gateway forgets a loss only if the sums show that the log has told of those very frames*. It takes nothing off for a shared report.

**Cost.** When dozens of streams lose frames at once, both gateways may tell, so a count can be twice the loss.

**Test.** `test_a_report_of_many_streams_hides_no_frame_that_only_the_other_gateway_heard`.
