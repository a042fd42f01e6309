# blank-disk-stops-a-quorum-for-good

**Found by** a tester of the core (a model). The [blocks of era numbers](old-blank-and-missing-hide-a-skipped-era.md) caused it.

**How it showed.** Of five computers one was dead, and one had a new disk and died during a founding. The other three never started again, even after a power cycle.
And of nine with f = 4, five whole ones did not start beside one new disk.

**Cause of the first.** The call leapt two blocks at once. A disk that had synced it could not tell whether enough others had, so every later call needed four disks.

**Fix.** The skip goes block by block, and each step is taken only once four disks have the block before. Every number on a disk is then one that any majority may go on from.
The steps are no calls: a computer records the block's first number, and the others copy it. The gates at the blocks' ends are gone, so two computers may be away for 16 more restarts.

**Cost.** A founding with a blank and a missing disk takes one more sync, or two if a disk is a block behind. The room for an era that outgrows its block is half a block, or three years of Kestrel-9.

**The second is open.** With three missing, one of the five may be old within the stated limits, so five disks can hide eras and the founding must skip. A later one, with two blank, two old and two missing,
can miss all six disks that know of that skip, and then sees what the first saw. So six disks may not open a block. Smaller blocks within the blocks were worked out and fail: a step of the large kind that is cut short
leaves a majority in a small block that six disks have never opened. Ignoring the blank disk would give a wrong answer after one hidden restart. Switching that computer off starts the group, at the user's own risk.

**Tests.** `test_a_majority_goes_on_if_the_blank_disk_dies_during_the_skip`, and the expected failure `test_five_of_nine_computers_start_beside_a_blank_disk`.
