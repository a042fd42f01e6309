# refill-holds-a-sensors-first-rejoin-past-200-ms (open)

**Found by** a model tester, who tried to break [the refill's changes](../../refill-beside-repeating-faults.md). Its folder has this name.

**How it showed.** Two disks of Kestrel-9 are replaced, a sensor reboots, and a computer leaves. The sensor is a member after 282 ms, where 0.6.0 took 79.

**Cause.** By reading: the computers' own rejoins count as repeated ones, so the refill goes first. That holds the rinse of any node that has no log, even at its first rejoin.

**Still open.** No fix was tried. A node would have to know that this is its first rejoin, which it forgets in a restart.

**Test.** `refill-holds-a-sensors-first-rejoin-past-200-ms`.
