# unmarked-disk-of-a-copy-joins-the-log

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How unmarked-disk-of-a-copy-joins-the-log showed.** A 0.4.0 disk of a separately resumed copy was taken in, and the log had 2,370 messages that were never submitted. `log` printed them even without a resume.

**Cause.** Entries were compared only at positions that the record has, and later eras start at random positions.

**Fix.** Each stretch of the disk must lie within 65,536 positions of what the record delivered in that era, or in an era that a lost tail of the record could have begun. Otherwise `--resume` refuses it. Readers count it as blank, unless it lies beyond the record's end.

**Cost.** Unmarked disks and their record are read once more. A copy's era that could be a lost tail's still passes.

**Test.** `test_an_unmarked_disk_of_a_copy_is_refused`, `test_unmarked_disks_may_have_the_tail_that_a_record_lost`, in `tests/system/storage/test_resumed_disks.py`.
