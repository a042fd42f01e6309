# torn-first-sync-makes-a-blank-disk-commissioned

**Found by** a tester (a model), at 54b18277.

**How it showed.** A new disk whose first sync was torn made a quorum with a stale one, and positions went back.

**Cause.** Any disk with an intact block, no entry and no era passed for commissioned. A date or a closing is such a block.

**Fix.** Only the two blocks that commissioning writes count.

**Cost.** None.

**Test.** `Date.DoesNotCommissionADiskWhoseFirstSyncIsTornAtAnyByte`.
