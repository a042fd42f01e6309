# computer-kills-a-reader-of-its-lock-file

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** A starting computer killed any process with a lock on `.kestrel-lives`. Where no lock could be had, it wrote its disk without one.

**Cause.** The holder was taken for an earlier life, and any error but "busy" for success.

**Fix.** A life keeps a named memory file open, and only a holder that shows one is killed, through a pidfd. Others are waited for and then named. With no lock, the disk is not written. See [what a process inherits](../../what-a-process-inherits.md).

**Test.** `test_a_stranger_with_a_computers_own_lock_is_not_killed` and `test_a_computer_that_can_get_no_lock_flies_on_and_writes_nothing`, in `tests/system/storage/test_moved_folders.py`.
