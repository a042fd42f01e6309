# slow-trial-start-overwrites-the-users-real-file

**Found by** a model tester.

**How it showed.** A program rotated its log, loaded for 4 s and opened a new one. That truncated the user's own.

**Cause.** After 2 s the relay linked every real file that the copy lacked.

**Fix.** The relay is deleted. Nothing is ever made in the real directory.

**Cost.** A program can signal to another process only by an absolute path, or through a pipe or socket.

**Test.** `test_a_slow_trial_start_leaves_the_real_directory_alone`, in `tests/system/tools/test_working_copies.py`.
