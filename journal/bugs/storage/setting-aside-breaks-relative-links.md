# setting-aside-breaks-relative-links

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How setting-aside-breaks-relative-links showed.** A run whose `disks` was a relative link had no disks once it was set aside.

**Cause.** The link was moved two folders down as it was.

**Fix.** Relative links that lead out of what is moved are rewritten.

**Cost.** None.

**Test.** `test_a_run_that_is_set_aside_keeps_its_linked_disks`, in `tests/system/storage/test_kept_files.py`.
