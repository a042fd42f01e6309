# A claimed entry replaces a last message (open)

**Found by** a model tester of [covered ranges](../../covered-ranges.md). 0.8.0 fails it too.

**How it shows.** An unaccepted message is on one disk. That returns for a moment while the others cannot copy it, is shelved for a new one, and is put back later. `fetch_latest` then gives two final answers, and after two swaps the accepted message is on no disk. Every part exits 0.

**Cause,** by reading. `DiskLog::claim` puts an entry that only this disk has into the manifest, and drops its predecessor. A covered range is never asked for again. The checker's `note_void` gives up while a computer is down.

**What is left.** Keep a claim out of the manifest, and keep its predecessor, until a round shows the entry on f+1 disks.

**Test.** `test_a_shelved_disks_claim_replaces_no_accepted_last_message`, a known failure.
