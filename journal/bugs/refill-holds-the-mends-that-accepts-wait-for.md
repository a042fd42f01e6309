# refill-holds-the-mends-that-accepts-wait-for (open)

**Found by** a model tester, who tried to break [the refill's changes](../refill-beside-repeating-faults.md). Its folder has this name.

**How it showed.** One disk is refilled, another fails to sync, and the first computer pauses. Accepts take about 100 ms, where 0.6.0 took 38.

**Cause.** By reading: two rejoins in 200 ms make the refill go first, and that holds the mend which accepts wait for.

**Still open.** No fix was tried. Mends could be let through while nothing is scarce, but what that costs in lost data has not been measured.

**Test.** `refill-holds-the-mends-that-accepts-wait-for`.
