# k45-first-real-sync-failure-accepts-late (K45)

**Found by** a follow-up of leads in the core (a model that did not write the code).

**How it showed.** When real syncs begin to fail on two of three disks, the checker reports a late accept. Nothing is lost.

**Cause.** Inferred: a quiet sync puts the real one off until the announcement, and the disk is recorded as failing only from
then.

**Fix.** None yet, and none was tried. The failure should be dated at the first quiet sync that it leaves unpaid.

**Test.** `test_open_outcomes.py`: `test_real_syncs_that_begin_to_fail_excuse_the_accepts_that_wait`, an expected failure.
