# k45-first-real-sync-failure-accepts-late (K45)

**Found by** a follow-up of leads in the core (a model that did not write the code).

**How it showed.** When real syncs begin to fail on two of three disks, the checker reports a late accept. Nothing is lost.

**Cause.** A quiet sync puts the real one off until the announcement, and the disk is recorded as failing only from then.

**Fix.** Every sync is real. The log no longer runs up a debt, which also takes a good deal of state out of `DiskLog`.

**Cost.** Four times the real syncs. Ten Kestrel-9 on eight cores took 1.22 times the processor time (12.3 s for 10.1), and 1.0 to 1.9 times as long, in three pairs of runs on a loaded machine.

**Rejected.** Dating the failure back would give the checker an excuse for a sync that was never tried.

**Tests.** `test_real_syncs_that_begin_to_fail_excuse_the_accepts_that_wait`, and `QuietSync.ReachesThePlatterOrFailsAtOnce`, which replaces three tests of the debt.

**The cost in wall time** is larger than that in processor time. On an idle machine, Kestrel-9 with a process per node ran at 4.3 times real time before this and the fixes beside it, and at 2.5 after; 0.4.0 ran at 5.4.
The share of the syncs in that was not measured apart.

**Since then,** real syncs are put off again, and a failure is dated back. [speed-patches](../../speed-patches.md#putting-off-real-syncs) says how.
