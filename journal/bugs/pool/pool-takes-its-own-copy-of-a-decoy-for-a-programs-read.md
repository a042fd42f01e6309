# pool-takes-its-own-copy-of-a-decoy-for-a-programs-read

**Found by** a model tester.

**How it showed.** A sound job was refused for reading `bin/kestrel`, which no program opened.

**Cause.** The working copy read a decoy that was not executable, to copy it.

**Fix.** A run's decoy is made without opening the worker's.

**Cost.** None.

**Test.** `test_a_pool_keeps_the_same_files`, in `tests/system/tools/test_working_copies.py` (its file `unsent`).
