# status-zero-while-entries-are-on-no-heard-disk

**Found by** a tester, a model that did not write the code.

**Showed:** four accepted messages were on a dead computer's disk alone, and `status` showed 0 and 0.

**Cause:** the census skipped a stretch that nobody in the view holds.

**Fix:** while a computer is away, `Tally` counts such a stretch if it must have had entries: below the safe position of this era, or between two held stretches of an earlier one.
A hole at either end of an earlier era cannot be told from the gap between eras, and is not counted.

**Cost:** none.

**Test:** `Refill.CountsEntriesThatOnlyAnAbsentComputerHolds`. The tester's script lost its aim to the fix of status-zero-after-a-noticed-disk-loss, which refills the flipped block in time.
With the flip at 2,950 or 3,011 ms it shows 0 without this fix, and 4 with it.
