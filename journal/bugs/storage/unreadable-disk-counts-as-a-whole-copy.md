# unreadable-disk-counts-as-a-whole-copy

**Found by** a tester, a model that did not write the code.

**Showed:** every read of a disk failed while its writes and syncs worked. It was refilled every 4 s, counted as a copy, and `status` showed 0 and 0.

**Cause:** what a sync had written counted as held, although the segment could not be read.

**Fix:** once a read of the newest segment has failed, each sync of that life reads its blocks back, and fails if it cannot. The disk then counts as failing.

**Cost:** one read a sync on such a disk. Until a scrub finds the fault, at most 4 s, the disk still counts.

**Test:** `Scrub.ADiskThatGivesNothingBackFailsItsSyncs`.
