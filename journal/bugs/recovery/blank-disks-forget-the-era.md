# blank-disks-forget-the-era

**Found by** plans that replace every disk at the promised pace, and by a tester (a model) with three power cycles that are less than one sync apart.

**How it showed.** Era 1 was founded twice, so that two accepted messages had one position. In another run era 74 followed era 88.

**Cause.** Disks that were all blank were taken for a first power-on. And a blank disk recorded no era until its computer had a vote.

**Fix.** Only commissioned disks found era 1. Any later era begins at a place that its founding draws from 2²⁸, so even one that is founded twice most likely repeats no position.

Every disk also notes an era that a hello, a snapshot or a list names, once that is half a skip ahead. A mark leaves a blank disk blank. The note goes with the next sync that comes anyway. It gets one of its own only
while a minority of the disks has the era, and a blank disk then backs no call until that is over. Otherwise an era that two blank disks had backed would go with the third disk, and the same skip would find it again.

**What failed.** The first cure synced each note at once, which moved frames in runs with only one blank disk. It also ignored a note until the next restart, left old disks out, and needed every `Store` to know the mark.
Noting every era changed the bytes of most disks. With seed 10, `slow-eras` then cut its old disk back to nothing, and the long skip took 222 ms on its slow bus. It does so without any note if that disk is `empty`, which is still open.
Syncing the note of a call at once put it ahead of a page's sync. One plan whose lives are about one sync long then lost data in 200 of 200 seeds, against 114. The note now waits until all follow the call, which gives 34 of 60.

**A side effect.** `restarts-starve-the-refill` now keeps its data, so it is no longer marked as a known loss. That is only timing: its seeds 5 and 7 lose data with and without the notes.

**What is left.** If no new disk lasts for one sync, the vehicle's state after the last swap is the same whatever came before, so no design keeps the data or knows how far to jump.
Positions then go back if the group had used more than 16 calls.

**Tests.** `Founding.DoesNotTakeDisksThatAreAllBlankForTheFirstPowerOn`, `Founding.PassesTheLastEraAlthoughEveryDiskWasReplacedWithoutAGroup` and the four after it.

**Input.** `shared/bugs/positions-repeat-after-three-quick-swaps`.
