# babbler-repeats-an-overdue-frame

**Found by** `kestrel adversary --one-bus-out`, in 1 of 16 climbs.

**How it showed.** An attitude message of Kestrel-9 took 3.4 ms beside a dead bus, within the bound.

**Cause.** Its frame had failed, and its sender then began to babble. The babbler waited 2 ms with a repeat of low priority, and then drew the failed frame, which was still valid.
A babbler's message has its deadline like any other, so it must go in time or not at all.

**Fix.** The guardian holds such a frame back once the node has withdrawn it for a repeat. A limit on the frame's age would also have stopped a sound sender after a burst.
The same 31 of 2,000 campaign runs failed before and after.

**Test.** `PerishingTest.*`, and `babbler-repeats-an-overdue-frame` in the corpus.
