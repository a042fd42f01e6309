# hand-replaced-disk-is-recorded-as-kept

**Found by** a tester, a model that did not write the code.

**How it showed.** A disk was removed by hand, and the run resumed with another computer down. Rightly no group formed, but Recovery was called broken, and the replay command passed.

**Cause.** A restart's `disk` came only from the scenario.

**Fix.** A computer says whether its disk is empty as it starts and as it loses power. One that has become empty in between is recorded so, and makes the replay `# inexact`.

**Left.** A disk that is put back to an older copy by hand is still recorded as `kept`.

**Tests.** `test_a_disk_that_was_replaced_by_hand_is_recorded_as_empty` and `test_a_disk_that_the_scenario_empties_is_recorded_so_only_once`.
