# new-run-deletes-unknown-logs

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** With the disks moved to `disks/backup/` and the record gone, a new run deleted them.

**Cause.** A folder was cleared unless a record or a disk was recognised in it.

**Fix.** The question is turned round. Only empty files and folders, the id, the token, undamaged marks and a record with no chunk are deleted. Anything else, or anything that cannot be listed, is set aside. A refused run removes its own programs' logs by name. A move never goes over a file.

**Test.** `test_a_new_run_sets_aside_what_it_does_not_recognise`, in `tests/system/storage/test_moved_folders.py`.
