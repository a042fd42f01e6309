# pool-worker-with-a-read-only-disk-fails-sound-seeds-and-loses-vehicles

**Found by** a tester, a model that did not write the code.

**How it showed.** One worker with a read-only disk failed 30 of 40 sound seeds, and reported a vehicle as lost beside its ready standby.

**Cause.** A worker looked only at its free room, and whatever else went wrong was the task's failure.

**Fix.** Before a runner blames a seed or counts a disturbance, it writes a file and starts the programs again, as it did when it took the job. If that fails, it hands the task back.
A copy that could only report a loss takes the deed last, and not while it hears another that is sound.

**Cost.** Each failed seed with programs costs one more start of them. A loss is reported up to 15 s later.

**Test.** `test_pool_workers.py`: `test_a_disk_that_turns_read_only_fails_no_seed` and `test_a_disk_that_turns_read_only_loses_no_vehicle`.
