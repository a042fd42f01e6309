# k45-first-real-sync-failure-accepts-late (K45)

**Found by** a follow-up of leads in the core (a model that did not write the code).

**How it showed.** When real syncs begin to fail on two of three disks, the checker reports a late accept. Nothing is lost.

**Cause.** A quiet sync puts the real one off until the announcement, and the disk is recorded as failing only from then.

**Tried.** With every sync real, the test passes. That is four times the syncs on every healthy disk, and a fleet of ten Kestrel-9 took 1.1 and 1.6 times as long in two pairs of runs on a loaded
machine. It was not kept, since it may take a fleet of twenty below real time, and that was not measured. Dating the failure back would give the checker an excuse for a sync that was never tried.

**Test.** `test_open_outcomes.py`: `test_real_syncs_that_begin_to_fail_excuse_the_accepts_that_wait`, an expected failure.
