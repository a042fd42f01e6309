# linked-disk-waits-for-a-snapshot

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Two disks failed and a third computer rebooted. The cross-link brought it the missing entries at once, but accepts were still late.

**Cause.** A disk announced only once its computer had a snapshot, 11 to 22 ms later. That snapshot also let slow data pass, unless a failing disk had spoken since the dead computer's removal.

**Fix.** While some disk fails, maps say how far the era is safe, and a disk announces on that word. Snapshots hurry whenever one fails. The invariant is unchanged: what a disk announces is safe or synced.
[The figures](../../accepts-after-an-absence.md#fetching-before-the-snapshot) also show what is left without a link.

**Test.** `test_needed_disks.py`.
