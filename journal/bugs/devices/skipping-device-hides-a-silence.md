# A device that skips hides a silence (open)

**Found by** a model tester of [gateways' doubts](../../gateway-doubts.md). 0.8.0 tells nothing even without the skips.

**How it showed.** One gateway was off the main buses for 1.5 s, and the other off the segment for 100 ms. Ten readings were lost with no gap. Without the skips, ten were told.

**Cause.** `Hearing::merge` joins the two oldest runs, which erases the real silence, and that gateway still reports the time as covered.

**To try.** Cover no run that has swallowed a silence. That tells too many, unless the two compare their counts of that stretch.

**Test.** `test_a_device_that_often_skips…`.
