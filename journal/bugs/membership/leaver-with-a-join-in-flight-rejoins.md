# leaver-with-a-join-in-flight-rejoins

**Found by** a tester, a model that did not write the code.

**How it showed.** An excluded node was asked to leave between its request to join and the view. Its application was given that view.

**Cause.** The view that answers a request made a member of a leaver too.

**Fix.** It stays no member, and says goodbye. A computer still takes its vote there, in case it is needed.

**Left.** The others see it in one view, since its request was in the log before it was asked to leave.

**Test.** `test_a_node_that_leaves_just_before_its_view_stays_out`.
