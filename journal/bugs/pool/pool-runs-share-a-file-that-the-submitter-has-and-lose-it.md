# pool-runs-share-a-file-that-the-submitter-has-and-lose-it

**Found by** a model tester.

**How it showed.** All runs of a worker wrote to one `telemetry.csv`, which never came home.

**Cause.** Its decoy was executable, and so was linked.

**Fix.** Each run has its own decoys, and a process passes reads of them on to the worker's.

**Cost.** One more process and one inotify instance for each run whose directory has decoys. An aimed run that touches a decoy is replayed, and not branched.

**Test.** `test_a_pool_keeps_the_same_files`, in `tests/system/tools/test_working_copies.py`.
