# nearly-full-disk-makes-runs-write-the-users-real-file

**Found by** a model tester.

**How it showed.** With 800 KB free, runs wrote to the user's file of 1 MB, and a failing program passed.

**Cause.** A failed copy was treated as a file that is too large, and so linked.

**Fix.** A failed copy is a `CopyError`, which passes through every forked process and gives status 2.

**Cost.** None.

**Test.** `test_a_failed_copy_is_an_error`, in `tests/system/tools/test_working_copies.py`.
