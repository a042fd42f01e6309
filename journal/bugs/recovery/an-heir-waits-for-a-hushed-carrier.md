# an-heir-waits-for-a-hushed-carrier

**Found by** a model tester.

**How it showed.** With one mailbox and slow software, a split of two computers stopped the vehicle for up to 2.5 s.

**Cause.** The carrier was hushed before its snapshot was out. Its heir took each of its vouches for a sign that the next part was only waiting, and so never began a new era.

**Fix.** The invariant: only progress renews a timeout. An heir waits only while parts come, and for twice a joiner's patience after the last.

**Cost.** The group then restarts.

**Test.** `test_an_heir_does_not_wait_for_a_snapshot_that_has_stopped`.
