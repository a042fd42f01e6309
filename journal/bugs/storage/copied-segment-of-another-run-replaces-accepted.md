# copied-segment-of-another-run-replaces-accepted

**Found by** a tester (a model), at eebc6c1a. It is also K33.

**How it showed.** Another run's `.klog` files were copied over one computer's. The resume served them as final, and refills spread them over all 100 accepted messages.

**Cause.** Nothing tied a label to its segment's bytes.

**Fix.** A label lists the offset and checksum of each block. An intact block that differs from the list disowns the segment, at a start and at every read.
Damage, a cut and a list that lags prove nothing, so they disown nothing. The list is cut and synced before other blocks are written at listed places.

**Considered.** A digest of the first block passes a run with the same seed that parts later, which is the usual second run. A word of the lineage inside the segment moves every offset, and so every seeded cut and flip.

**What failed.** Listing an old segment searched past its damage, and took minutes on 12 MB of junk. It now stops there. Holding a disk of 0.6.0 against the record as if it had no mark refused a stored run; only its entries are compared.

**A tester of the fix** (a model) found resumed-copys-segment-with-its-label-replaces-accepted. Two copies of a run each add to the segment that they share, whose label still named only their common parts. A resume now puts its own mark in the newest label.

CI then showed that the list was written by name, and so into a disk that had just been moved in. It now goes only to the file that was read: `ReopenedDisk.ALabelThatIsMovedOrCopiedInBeforeTheSyncIsLeftAlone`.

**Cost.** 12 bytes for each block, one unsynced write for each real sync, and up to 16 MiB read at each look at a disk. Another computer's segment of the same run is refused too, unless its label comes with it.

**Labels of 0.6.0** have no list: see [rig-takes-a-segment-of-0.6.0-from-another-run](rig-takes-a-segment-of-0.6.0-from-another-run.md).

**Tests.** `test_copied_segments.py`.
