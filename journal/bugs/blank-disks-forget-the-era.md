# blank-disks-forget-the-era

**Found by** plans that replace every disk at the promised pace beside a repeating fault, in about 1 of 2,000.

**How it showed.** Era 74 was founded after era 88, and in another run era 1 was founded twice. Positions repeated.

**Cause.** A blank disk recorded no era until its computer had a vote, since a disk with an era passes for a whole one. If faults kept the group from forming while each disk was replaced in turn, the last record of the era went with the last disk.
Copied entries showed only the eras that had entries, and the skip of 16 calls did not reach the rest.

**Fix.** A blank disk notes each era that it hears of in a hello or a snapshot, with a mark that leaves it blank. A vouch names no era, so it counts as era 1, which is enough to make the next founding skip.

**What is left.** If no frame that names the era reaches any new disk before the last old one goes, and the group has restarted more than 16 times, positions can still repeat. The refill has then copied nothing of that era either, so this needs the known loss of accepted messages first.

**Tests.** `Founding.PassesTheLastEraAlthoughEveryDiskWasReplacedWithoutAGroup` and the two after it.
