# takeover-loses-a-reading-heard-long-before-the-crash

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/takeover-loses-a-reading-heard-long-before-the-crash`.

**How it showed.** A valve sent 01 and at once 02. The active gateway crashed 1.3 s later, while 02 waited for its gap, and 02 was never delivered.

**Cause.** The standby took any delivery of a stream for that of its newest frame. So did the checker.

**Fix.** `ReadingLane` matches each delivery with the frames that it has heard: it keeps the first three that are undelivered, and the newest. A delivery that matches none clears them only if all were heard before it can have been submitted.
The second gateway also finishes a reading that is waiting when the first returns, which was lost too (part of K8). The checker owes any frame that came after the submit of the last delivered reading.

We first thought of keeping the last few frames. A burst pushes the one that is under way out of those. Comparing only with the newest fails for on, off, on.

**Cost.** About 80 more bytes of memory for each of a segment's streams.

**Test.** `test_the_standby_passes_on_a_reading_that_was_waiting`, `test_a_reading_that_waits_as_the_first_gateway_returns_is_delivered` and `test_the_checker_sees_a_frame_that_came_between_a_submit_and_its_delivery_lost`.
