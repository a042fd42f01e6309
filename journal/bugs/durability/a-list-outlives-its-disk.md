# a-list-outlives-its-disk

**Found by** a model, on other seeds of `cuts-starve-the-refill-on-can-fd`.

**How it showed.** 43 of 800 seeds lost accepted messages inside the limits, where the earlier refill lost them on 7.

**Cause.** The new disk's notice went out during a split. The holder kept the old disk's list, ignored reported gaps where that said otherwise, and made second copies while last ones waited.

**Fix.** A list that a report has contradicted counts for nothing, and the report of an empty disk serves as its notice. [The design's entry](../../copies-in-doubt.md) has the numbers.

**Cost.** None is known.

**Test.** `Table.BelievesNoListOfADiskThatWasReplacedUnnoticed`, and `test_swaps_lose_nothing_while_splits_keep_cutting_off_the_first_new_disk`.
