# many-gaps-hide-the-last-copies

**Found by** a model, in traces of plans of `experiments/refill/fresh.py` that lost data.

**How it showed.** A new disk kept being cut off, or kept restarting. After the next swap, the last holder filled its small gaps for a second, and up to 2,000 later messages were lost.

**Cause.** The gaps filled the holder's table, which then dropped its far end. That disk's list was cut short too, and wiped what was known beyond the cut.

**Fix.** A full table merges its least scarce spans, and nothing beyond the end of a list is counted on.

**Cost.** A census of such a disk can take up to twice as many windows.

**Test.** `Table.KeepsTheLastCopiesInViewWhileADiskReportsHundredsOfGaps`.
