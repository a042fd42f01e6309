# timed-campaign-forgets-finished-seeds-and-their-failures-when-resumed

**Found by** a model tester.

**How it showed.** A second command with fewer minutes turned 95 finished runs and two failures into two runs and a pass.

**Cause.** A batch that was cut short was flown again from its start, and the later result replaced the earlier.

**Fix.** The finished runs only grow. A resume flies the rest of the batch and adds the two, on a pool too.

**Cost.** An aimed family flies its rehearsal again, and the earlier runs of a line that was begun.

**Test.** `test_a_timed_campaign_goes_on_from_the_runs_that_it_had_finished`, in `tests/system/tools/test_seen_failures.py`.
