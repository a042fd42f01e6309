# many-eras-slow-the-refill-and-lose-accepted: a log of many eras was refilled too slowly

**Found by** a tester, a model that did not write the code, in 0.5.0.

**How it showed.** After 1,500 power cycles, disks that were replaced at a third of the promised pace lost 1,204 accepted messages.

**Cause.** Each era took a run in every inventory and a page of its own, and nothing was copied during a count.

**Fix.** A settled log is listed as one run, and a page crosses the holes between eras. See [pulling-refill](../../pulling-refill.md).

**Test.** `Refill.ListsASettledLogOfManyErasInOneRunAndCopiesItInOnePage`.
