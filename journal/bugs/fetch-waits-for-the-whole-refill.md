# fetch-waits-for-the-whole-refill

**Found by** a tester, a model that did not write the code. The fix for plain-swaps-outrun-the-refill caused it.

**Showed:** during a lost disk's refill, a fetch of one page took until the refill's end: 9.3 s after 30 s of log.

**Cause:** a reply rests in mid-page until the bus has a lull, and that refill takes every gap.

**Fix:** a refill's part that follows another frame of the lowest ranks counts as a lull. The fetch takes 17 ms.

**Cost:** the refill is behind by those pages, and makes that up like any other debt.

**Test:** `test_a_fetch_does_not_wait_for_the_end_of_a_refill`.
