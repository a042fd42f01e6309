# killed-run-of-0.4.0-is-called-lost

**Found by** reading, by the fixer of check-says-lost-before-gathering (a model).

**How it showed.** `check` called every message lost in a spread run of 0.4.0 that was killed, until its disks were gathered.

**Cause.** Only the summary says that such a run's disks are elsewhere, and a killed run has none.

**Fix.** With no summary and no disk at all, Durability is `not judged`. **Cost.** That is also the verdict if the disks of a killed local run of 0.4.0 were all deleted.

**Test.** `test_an_older_releases_killed_run_is_not_called_lost_before_it_is_gathered`.
