# pool-campaign-throws-away-the-files-that-runs-write

**Found by** a model tester.

**How it showed.** With `--pool` there was no `files/seed-N`.

**Cause.** A worker gave its runs no place for them.

**Fix.** The worker packs them and puts them on the servers. The submitter accepts a result only with its files, and has the task run again if they are lost.

**Cost.** One more message each way for a task that writes files. The servers hold them until the job ends, and a task may write 256 MiB.

**Test.** `test_a_pool_keeps_the_same_files`, in `tests/system/tools/test_working_copies.py`.
