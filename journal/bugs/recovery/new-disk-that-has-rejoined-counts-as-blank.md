# new-disk-that-has-rejoined-counts-as-blank (open)

**Found by** a tester of the fixes (a model). It is the sibling of [kept-disk-counts-as-blank-after-a-late-first-join](kept-disk-counts-as-blank-after-a-late-first-join.md).

**How it shows.** A computer with a new disk rejoins, and reboots within one sync of that, as another of three dies. The two that are left found no era until the third returns. Nothing is lost.

**Cause.** It delivers its first view before the era that it records at its vote has been synced, so it is blank again.

**Not yet tried.** It could record the era of its snapshot, and sync that before it asks to join. But a blank disk is kept from a quorum because it may have forgotten a call that it answered, and a snapshot does not show that
no such call is under way. That needs the founding's model first. It would also add a sync to such a rejoin.

**Test.** `test_a_new_disk_is_not_blank_after_a_reboot_just_after_its_join`, expected to fail.

**A second look.** Only an admission shows that a majority has votes *now*. A confirmed snapshot shows that only once each voucher has sent more than the 32 frames that a babbler can repeat, which takes 80 ms.
Holding back just the first view until the sync would pass the test and help nobody: the same two faults would stop the same group, and only the checker would excuse it. Neither was built.
