# backup-of-a-killed-run-is-erased

**Found by** a test of the fixes to disks (a model that did not write the code).

**How backup-of-a-killed-run-is-erased showed.** A killed run's backup was unpacked over its folder. The retention limit in the newer segments made the resume delete the restored log.

**Cause.** A killed record allows any later era, and only an unmarked disk's limit was held against it. I had thought such segments harmless.

**Fix.** Every disk's limit is, on rigs too. It may pass the record's end only if the tails that kills have lost since could hold the whole span.

**Cost.** None.

**Test.** `test_newer_segments_do_not_erase_the_backup_of_a_killed_run`. `test_a_run_that_is_killed_early_again_and_again_still_resumes` guards the exception.
