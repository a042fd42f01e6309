# interrupted-rinses-crash-a-node

**Found by** a model tester, who predicted it from the code.

**How it showed.** A sensor on a stock adapter died of an illegal instruction after some 26 pauses, each of which came earlier in its rinse than the last.

**Cause.** A rinse that began again left its two waiting frames with the `Transmitter`. They ranked below the new ones, so they piled up until its list was full.

**Fix.** The invariant: a part has no more frames waiting than the plan has room for. `Rinse::begin` takes its frames back. `most_wanted` now counts every tag, where it added 12 for luck:
a computer could have wanted more than it had room for. `List` and `Queue` check their room, so that a wrong count stops a node and damages no memory.

**The same mistake elsewhere.** A parcel gave its size in 16 bits, and a snapshot with many half-sent messages can be longer. One that has room for more now uses 24.

**Cost.** A computer has room for about 15 more frames, and a sensor for 8 fewer.

**Tests.** `test_rinses_that_are_cut_ever_shorter_kill_no_node` and `LongestParcel.ComesWhole`.
