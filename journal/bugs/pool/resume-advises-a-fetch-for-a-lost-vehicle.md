# resume-advises-a-fetch-for-a-lost-vehicle

**Found by** a tester, a model.

**How it showed.** `--resume` of a pooled fleet with a lost vehicle advised `pool fetch`, which cannot help.

**Cause.** One message served for every vehicle that is not at home.

**Fix.** It names the vehicle that was lost.

**Cost.** None.

**Test.** `test_a_vehicle_that_cannot_be_replayed_is_lost_and_has_not_passed`.
