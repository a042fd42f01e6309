# rig-is-turned-away-with-its-own-disk

**Found by** a test of the fixes to disks (a model that did not write the code).

**How rig-is-turned-away-with-its-own-disk showed.** In a part that had added a stream, a disk lost its mark and its computer crashed. The launcher was turned away when it was run again.

**Cause.** New with [used-disk-swapped-in-mid-run](used-disk-swapped-in-mid-run.md). The mark that is made as a life ends counted only from the next entry on, so the disk was held against the earlier parts.

**Fix.** That mark says that the disk has served this part.

**Cost.** None.

**Test.** `test_a_rig_comes_back_with_a_disk_that_was_marked_as_its_computer_ended`.
