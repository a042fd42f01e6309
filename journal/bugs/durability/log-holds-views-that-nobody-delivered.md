# log-holds-views-that-nobody-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A lone computer was cut off and babbled. Its log then had views that no node was given, one of them empty.

**Cause.** Computers that had given up their membership kept their votes, and confirmed and stored views among themselves.

**Partly fixed.** A majority of the computers now [stays members](../recovery/three-computers-stop-accepting-after-stalls-in-a-burst.md), so one of them is there to deliver each view.
A round that has none [stores no view](../../unseen-views.md).

**Why it stays.** That member can crash between its own vouch and the last of the round. The other voter hears the same frames as if it had crashed a moment later, after delivering the view.
So it must store the view, leave a hole, or end the era, and the last two break promises. Messages differ: one that is not stored is not accepted.

**Test.** `test_the_log_holds_only_views_that_were_delivered`, a known failure.
