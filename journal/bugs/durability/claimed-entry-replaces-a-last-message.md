# A claimed entry replaces a last message

**Found by** a model tester of [covered ranges](../../covered-ranges.md). 0.8.0 fails it too.

**How it showed.** An unaccepted message was on one disk. That returned for a moment while the others could not copy it, was shelved for a new one, and was put back later. `fetch_latest` then gave two final answers, and after two swaps the accepted message was on no disk. Every part exited 0.

**Cause.** `DiskLog::claim` put an entry that only this disk had into the manifest, and dropped its predecessor. A covered range is never asked for again.
The checker asked only once, as the limit passed an unaccepted entry, whether any disk had it, and not at all while a computer was down.

**Fix.** The invariant is that *only a message that f+1 disks have synced takes an earlier one's place*. A claim is now kept apart from the manifest, in memory. Chunks and lists mark it, so that the disks which copy it only claim it too.
A round ends it: the range is covered if f+1 disks have synced it, and lacked again if any disk covers it. The checker follows each unaccepted entry below the limit until no disk has it.

**Left, by reading.** A disk covers an empty stretch in one step, where a closing takes two. So suppose that it alone syncs that, and is then away while a shelved disk returns with an entry there and gives it to a third. The two would win, and the first would differ from them.

**Tests.** `test_a_shelved_disks_claim_replaces_no_accepted_last_message`, `ClaimBench.*`, `Cover.AClaimTakesNoPlaceAndLapsesAtARestart` and `Cover.PartOfAClaimKeepsItsOwnLastMessage`.
