# A claimed entry replaces a last message

**Found by** a model tester of [covered ranges](../../covered-ranges.md). 0.8.0 fails it too.

**How it showed.** An unaccepted message was on one disk. That returned for a moment while the others could not copy it, was shelved for a new one, and was put back later. `fetch_latest` then gave two final answers, and after two swaps the accepted message was on no disk. Every part exited 0.

**Cause.** `DiskLog::claim` put an entry that only this disk had into the manifest, and dropped its predecessor. A covered range is never asked for again.
The checker asked only once, as the limit passed an unaccepted entry, whether any disk had it, and not at all while a computer was down.

**Fix.** The invariant is that *only a message that f+1 disks have synced takes an earlier one's place*. A claim is now kept apart from the manifest, in memory. Chunks and lists mark it, so that the disks which copy it only claim it too.
A round ends it: the range is covered if all have answered and f+1 disks have synced it, and lacked again if any disk covers it. The checker follows each unaccepted entry below the limit until no disk has it.

**The first fix fell short twice,** as a tester showed. A disk covers an empty stretch in one step, so one that was away could be outvoted by two with a claim. A claim now wins only in a round of all computers.
And the checker blamed a claim that was back before any disk had covered its place. It now waits for 250 ms without a refill.

**Left, by reading.** The only disk that has synced such a cover may itself be on a shelf during that round, and come back later. That takes two shelved disks and a third that fails to sync. It is [open](shelved-cover-loses-to-a-claim.md), as is [a claim beside a dead computer](claim-never-ends-beside-a-dead-computer.md).

**Tests.** `test_shelved_claims.py`, `ClaimBench.*`, `Cover.AClaimTakesNoPlaceAndLapsesAtARestart` and `Cover.PartOfAClaimKeepsItsOwnLastMessage`.
