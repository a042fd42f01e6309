# k44-slow-disks-accept-late (K44)

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** With `disk_sync_ms = 30` and no fault, accepts take over 50 ms.

**Cause.** One sync runs at a time, so a message that just misses one waits for two.

**Fix.** None was built. Staggering the computers' syncs is not enough: with n disks the (f+1)th ends S + (f+1) S / n after a message at worst, which for three disks of 30 ms is 50 ms before any
announcement. It needs syncs that overlap, in `Store` and in the disk's worker. Such a vehicle could then work, so it is not refused.

**Test.** `test_open_outcomes.py`: `test_disks_that_take_30_ms_to_sync_accept_in_time`, an expected failure.
