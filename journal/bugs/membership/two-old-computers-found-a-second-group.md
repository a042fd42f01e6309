# two-old-computers-found-a-second-group

**Found by** a tester of the running system (a model that did not write the code).

**How it showed.** A vehicle grew from three computers to five, and two kept the old software. They founded a group beside the new one, whose members
delivered 206 of their frames as other streams' messages.

**Cause.** A computer held back only while it heard its own plan's vouches, and the beats' identifiers move with the number of nodes.

**Fix.** Any 11-bit frame of a vouch's size that a stuck group would not send is a sign of strangers. A computer backs no era while those go on: for
125 ms from its start, since they may be a babbler's, and without limit once an anchor or banner has shown another plan.

**Left, and [since fixed](two-groups-that-begin-apart-both-run.md).** If the two majorities share no computer and cannot hear each other as they found, both groups exist. Only a check of the plan in every
data frame would keep them apart, and an 8-byte message has no room for one.

**Test.** `OtherPlan.AMajorityOfTheOldComputersFoundsNoGroupBesideTheNewOne`.
