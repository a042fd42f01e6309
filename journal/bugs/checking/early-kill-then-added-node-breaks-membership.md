# early-kill-then-added-node-breaks-membership

**Found by** a tester, a model that did not write the code.

**How it showed.** A run that was killed before it had any history, and resumed with one more node, broke Membership: the new node "failed at 0 ms".

**Cause.** An added node counts as crashed until its `restart` line. A resume at time 0 was taken for a first start, which has none.

**Fix.** Every start in a resumed run has its line. A record that already lacks one keeps the false alarm.

**Test.** `test_a_node_that_is_added_before_the_record_has_any_history_is_no_failed_one`.
