# one-failed-read-makes-final-replays-differ: a disk that could not be read said that it held nothing

**Found by** a follow-up of leads in the core (a model that did not write the code), at 59ef98c9.

**How it showed.** One `pread` failed on one disk. Final replays had 101 entries, and then 104.

**Cause.** Those of [failed-read-at-start-reuses-positions](../durability/failed-read-at-start-reuses-positions.md) and
[final-replays-differ-after-old-disk-returns](../durability/final-replays-differ-after-old-disk-returns.md).

**Fix.** Theirs. Also, a disk with a part that cannot be read names no era in its inventory, so no hole is closed on its word, unless the
segment's summary shows that it has all of that again.

**Cost.** While a bad sector hides part of a disk, replays across later restarts of the group can stay provisional. Replacing the disk ends
that.

**Test.** `ReadErrors.ABadSectorCostsOnlyItsBlocksAndOnlyWhileItLasts`, `Replay.IsProvisionalWhileADiskCannotBeReadInFull`.
