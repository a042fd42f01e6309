# pool-makes-private-files-readable-by-all

**Found by** a tester, a model that did not write the code.

**How it showed.** A file of mode 0600 that was given to `--send` could be read by every user of a worker.

**Cause.** The worker made its folders by the umask, and files travelled without their modes. So a private file that a program wrote also came home open to all.

**Fix.** `jobs/` and `shelf/` have mode 0700, and a file that is fetched is never more open than its original. We did not change `--dir` itself, which may be a mount point that belongs to somebody else.

**Cost.** None.

**Test.** `test_pool_secrets.py`: `test_other_users_cannot_enter_the_folders_that_hold_a_jobs_files`. `test_a_move_home_that_is_cut_short_is_completed_without_the_shelf` covers the way home.
