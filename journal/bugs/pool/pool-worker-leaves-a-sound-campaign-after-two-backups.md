# pool-worker-leaves-a-sound-campaign-after-two-backups

**Found by** a tester, a model that tried to break [an earlier fix](pool-passes-a-program-whose-unsent-module-python-has-cached.md), which made this worse.

**How it showed.** After two backups of a worker's folder, it said that a program reads an unsent file, and left the job.

**Cause.** Only the reads in the one look that saw the bait were put down to a stranger. A backup spans several looks.

**Fix.** Reads are gathered until a second passes without a new one, and are judged together.

**Cost.** The job's tasks on that worker give no results while a backup reads its decoys.

**Test.** `test_backups_of_a_worker_do_not_end_its_part_in_a_job`.
