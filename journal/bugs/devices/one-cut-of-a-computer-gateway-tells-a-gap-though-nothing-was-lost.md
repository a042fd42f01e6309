# one-cut-of-a-computer-gateway-tells-a-gap-though-nothing-was-lost

**Found by** a tester (a model that did not write the code), in 0.8.0.

**How it showed.** After a cut of 150 ms or more, programs got a gap of 6, though every reading was delivered.

**Cause.** A cut-off computer takes itself for a member, and reported its refused readings. When that report was refused too, its count went among the frames lost as a member. A gateway also counted all readings that were under way when it stood down.

**Fix.** What a gateway gives up while it does not see the log is set aside, and the gateway that saw the log answers for it. A reading or report that was under way counts only if its outcome is a refusal or unknown. See [Counting each frame once](../../gateway-gaps.md).

**Cost.** None.

**Test.** `test_a_computer_that_was_cut_off_counts_nothing_that_the_other_gateway_passed_on` and `test_a_lone_gateway_counts_no_reading_that_was_delivered_in_its_absence`.
