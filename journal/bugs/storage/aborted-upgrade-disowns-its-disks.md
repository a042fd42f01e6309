# aborted-upgrade-disowns-its-disks

**Found by** a test of the fixes to disks (a model that did not write the code).

**How aborted-upgrade-disowns-its-disks showed.** The first `bus --resume` of a run of 0.4.0 ended while it waited for its nodes. From then on the run's own disks were refused.

**Cause.** A launcher had marked them. Without its unused last word the mark still had one, and the record none.

**Fix.** A mark says if the disk had none before. Until it has served that part, such a disk is unmarked again, and is held against the record.

**Cost.** One more optional key in `.lineage`.

**Test.** `test_a_first_resume_that_never_began_leaves_an_older_releases_disks_its_own`.
