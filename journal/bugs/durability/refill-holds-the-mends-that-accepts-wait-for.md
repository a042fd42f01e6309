# refill-holds-the-mends-that-accepts-wait-for

**Found by** a model tester, who tried to break [the refill's changes](../../refill-beside-repeating-faults.md). Its folder has this name.

**How it showed.** One disk is refilled, another fails to sync, and the first computer pauses. Accepts take about 100 ms, where 0.6.0 took 38.

**Cause.** By reading: two rejoins in 200 ms make the refill go first, and that holds the mend which accepts wait for.

**Fix.** A mend waits only while more than f disks are lost.

**Cost.** Its pages take the refill's time. That was not measured by itself.

**Test.** `refill-holds-the-mends-that-accepts-wait-for`.
