# old-disk-that-kept-nothing-is-taken-for-a-quorum

**Found by** a tester (a model that wrote none of the code).

**How it showed.** One of three computers was dead, and another restarted with an `old` disk. The group rightly waited, and the run broke Recovery.

**Cause.** The seed had cut that disk inside its first block, so it was blank. The promises count a computer with an empty disk as no part of a quorum then, but the record called the disk old.

**Fix.** Such a cut removes the segment, and the `restart` line says `empty`. The cuts are drawn as before.

**Cost.** None.

**Test.** `test_an_old_disk_with_no_block_left_is_recorded_as_empty`. Six of its 40 seeds broke Recovery without the fix.
