# k44-slow-disks-accept-late (K44)

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** With `disk_sync_ms = 30` and no fault, accepts take over 50 ms.

**Cause.** One sync runs at a time, so a message that just misses one waits for two.

**Fix.** Where a sync takes over 20 ms, a further one begins while it is under way, as often as the 50 ms need. The simulated disk gives each its full time, and a power cut loses
all but the oldest outright. A port's `Store` says whether it can do that, so one written for 0.4.0 still gets one at a time. The analysis and the guardian count the further announcements.

Of 1,000 campaign runs of `six-nodes` with 30 ms, 903 had a late accept before and 7 after. No other check failed more often. Without faults, `six-nodes` holds at 47 ms and Kestrel-9 at 45.

**Cost.** Kestrel-9's bus is 88% full at 30 ms and 96% at 40, against 86%. The refill's pace does not count that load. Vehicles with quicker disks are unchanged.

**What no system can do.** An accept needs a whole sync that begins after the order is known, and then a frame. So 50 ms or more cannot work, and neither can a time just short of that on a full bus.

**Failed.** With no limit on the announcements, 45 ms filled Kestrel-9's bus and bulk missed its deadline. Staggering the computers is not enough: three disks of 30 ms need 50 before any announcement, and two need 60.

**Tests.** `test_disks_that_take_30_ms_to_sync_accept_in_time`, `test_slow_disks_accept_in_time_while_one_is_away_or_fails`, `OverlappingSyncs.*`.
