# pool-rehearsal-fills-an-empty-sent-file-for-all-runs

**Found by** a model tester.

**How it showed.** An empty file that travelled was shared by a worker's runs, so none had a first boot.

**Cause.** Empty files were taken for decoys, and linked.

**Fix.** The worker tells its copies which files are decoys. Nothing is linked.

**Cost.** None.

**Test.** `test_a_pool_keeps_the_same_files`, in `tests/system/tools/test_working_copies.py`.
