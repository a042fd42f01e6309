# pool-passes-a-program-whose-unsent-module-python-has-cached

**Found by** a tester, a model that did not write the code.

**How it showed.** Every seed failed on one machine, and passed on a pool. The program imported a module that had not travelled.

**Cause.** The first read of a decoy only repeats the task, since a stranger may have made it. Python had cached the blank module, so no later try read it. Any program that keeps a copy hides the read in the same way.

**Fix.** After a read, no task starts until the job's folder has been made afresh, caches included. A second read of that file then counts against every task of the job on that machine, and no longer only those under way.

**Cost.** The job's files are fetched once more.

**Test.** `test_a_read_is_noticed_although_the_program_changes_the_file`, case `caches`.
