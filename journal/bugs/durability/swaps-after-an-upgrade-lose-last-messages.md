# swaps-after-an-upgrade-lose-last-messages

**Found by** a tester (a model), in the first form of [covered ranges](../../covered-ranges.md). No release had it.

**How it showed.** Disks of 0.8.0 with 1,900 last messages were resumed, and replaced at the promised pace from 100 ms on. 123 were lost.

**Cause.** Those disks cover nothing, so each claimed its last messages one by one. That made 1,900 runs in each list. The table's window had moved past the first of them when the blank disk came, and goes back only after the rest of the log.

**Fix.** A list has a digest of its disk's last messages while some are unclaimed. A disk that no other can add to covers the whole stretch at once. Disks that differ first come to one limit.

**Still open.** If their last messages really differ, or a computer is away, they are still claimed one by one. With five computers, one of them dead, and 1,900 last messages, four swaps 2 s apart lost none. Disks that differ were not tried at that size.
Beside a dead computer the lists then go from window to window for good, and `fetch_latest` at first waited for them. Now only a lost disk does.

**Test.** `LastMessagesBench.AreCoveredWithoutACopyByDisksThatCoverNothingButAgree`.
