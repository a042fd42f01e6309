# reboot-loop-beside-a-dead-computer-stops-accepts

**Found by** a model tester.

**How it showed.** With one computer dead and another rebooting every 300 ms, a sender got no more accepts, and 285 messages that were on both disks ended as `unknown`.

**Cause.** The wait for the dead computer's part of the oldest era began again with each new era. Later eras queued behind it, and past eight they were merged.

**A cure that was taken out again,** in `experiments/era-waits.patch`. The invariant: only progress renews a timeout. Each era's wait runs from when the next was met, and there is room for twelve. While over eight are open none waits, and each is surveyed as soon as the last is settled.

**Wrong guess.** One timer that is not renewed while an older era is open cured the case, but left about 250 needless unknowns with a reboot every 80 or 100 ms.

**What that left.** With a reboot every 100 ms the group works for 30 ms at a time. After 80 such eras, one run of three had an entry on one disk that the refill took 2.3 s to copy.
Later eras waited behind it, and 51 messages were refused.

**Why it is out.** With it `harsh.moving-cut-20` has four needless unknowns. Of that seed and twelve fresh ones, two failed with it and none on 0.8.0, although the group restarted about a sixth less often. The cause is not traced. It also takes 120 bytes of each node's memory.

**Fix.** The two computers now [end each era](../../ending-an-era.md), so nobody waits for the dead one. Where they cannot, as beside a damaged disk, a later era no longer renews the wait of one that is still open. That is the one timer of the wrong guess, and takes no memory.

**Test.** `test_accepts_go_on_while_a_computer_reboots_beside_a_dead_one`.
