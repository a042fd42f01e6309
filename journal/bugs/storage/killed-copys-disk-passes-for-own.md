# killed-copys-disk-passes-for-own

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How killed-copys-disk-passes-for-own showed.** The disk of a copy that had been resumed and killed was taken in, with messages that this run never had.

**Cause.** A disk was held to have served its last part if its size had changed, but segments grow in steps of 64 KiB. The same rule disowned a disk that was cut after a refused resume.

**Fix.** The mark has the end of the disk's entries, and the last part counts once they reach further. A hash of the tail was rejected, since damage changes it.

**Cost.** A disk is opened once more to mark it, and to read its mark.

**Test.** `test_a_disk_of_a_copy_that_was_killed_is_refused`, `test_a_disk_that_is_cut_after_a_refused_resume_is_still_the_runs_own`, in `tests/system/storage/test_resumed_disks.py`.
