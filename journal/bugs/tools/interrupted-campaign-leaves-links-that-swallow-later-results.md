# interrupted-campaign-leaves-links-that-swallow-later-results

**Found by** a model tester.

**How it showed.** After Ctrl-C, a link stayed in the real directory. A later run wrote through it, and the next campaign deleted that.

**Cause.** Only the relay's destructor removed its links.

**Fix.** The relay is deleted. Nothing is ever made in the real directory.

**Cost.** A program can signal to another process only by an absolute path, or through a pipe or socket.

**Test.** `test_a_slow_trial_start_leaves_the_real_directory_alone`, in `tests/system/tools/test_working_copies.py`.
