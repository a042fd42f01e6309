# no-directory-sync-names-no-cause

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** On a share that cannot sync folders, `run` said only "Invalid argument". With only the disks there, a resume accepted nothing and exited with 0.

**Cause.** `strerror` was passed on alone, and nothing tried the disks before the start.

**Fix.** `run` and `kestrel node` first try to sync and lock where each disk is, and name what the file system lacks. An I/O error is still a fault with which the vehicle flies.

**Test.** `test_a_file_system_that_cannot_keep_a_log_is_refused_by_name`, in `tests/system/storage/test_moved_folders.py`.
