# leave-at-the-first-view-is-called-a-breach

**Found by** a tester of the fixes for 0.5.0, a model that did not write the code. The fix of leave-from-on-excluded-is-called-a-breach caused it.

**How it showed.** A program left from `on_start` or its first `on_view`, and then submitted. The right refusal was called a breach, or its next life was taken for a leaver.

**Cause.** Until time 0 is known, faults were held back and the nodes' lines were not, so the `leave` went after all those lines. And a `left` and `crash` of the same instant still went before it.

**Fix.** A `leave` takes its place among its node's lines as it comes, also during the boot. What ends that life in the same instant follows it.

**Test.** `test_a_program_may_leave_from_its_first_callbacks`.
