# aimed-campaign-says-not-tried-of-a-trigger-that-fired

**Found by** a model tester.

**How it showed.** A campaign said `NOT TRIED` of a trigger that had fired in every run.

**Cause.** A run that ended early took the rehearsal's count, even if its own trigger had fired.

**Fix.** Such a run counts as unfired only if the rehearsal does too.

**Cost.** None.

**Test.** `test_a_trigger_that_only_the_drawn_faults_fire_counts_as_tried`, in `tests/system/tools/test_seen_failures.py`.
