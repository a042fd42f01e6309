# new-standby-ousts-the-owner-and-a-failed-vehicle-passes

**Found by** a tester, a model that did not write the code.

**How it showed.** The server restarted empty while a standby started. That took the vehicle over at time 0, and a saved failure was gone.

**Cause.** A copy that had never read a deed took a missing one at once. The ousted owner then replaced all that it knew by the new deed.

**Fix.** A copy also learns the deed from its owner's beacons, and a standby waits for a missing deed as for one that stands still. Any copy that has seen a failure, as the owner or in a deed, writes it into a deed that lacks it.

**Cost.** A standby that starts with no owner waits 5 s.

**Test.** `test_a_new_standby_does_not_erase_a_failure_that_the_servers_have_forgotten`.
