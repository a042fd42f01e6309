# gateway-cannot-leave-after-a-rejected-submit

**Found by** a tester (a model that did not write the code), at 0ca75c54.

**How it showed.** A gateway whose program had handled a rejected submit stayed for as long as its devices sent.

**Cause.** The submit was counted as open before it threw.

**Fix.** It is counted once it has returned.

**Cost.** None.

**Test.** `test_a_gateway_leaves_after_its_programs_submit_was_rejected`.
