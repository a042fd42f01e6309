# hand-replaced-disk-is-recorded-as-kept

**Found by** a tester, a model that did not write the code.

**How it showed.** A disk was removed by hand, and the run resumed with another computer down. Rightly no group formed, but Recovery was called broken, and the replay command passed.

**Cause.** A restart's `disk` came only from the scenario.

**Fix.** A computer says whether its disk is empty as it starts and as it loses power. One that has become empty in between is recorded so, and makes the replay `# inexact`.

**Older copies (K36).** A computer tells where its log ends at each start, and what it has saved after each sync. A disk that ends sooner than that is `old`, on any machine.
The record does not have the syncs, so a resume goes by what the computer had delivered over 65 ms before a later delivery, with no fault between (`verify/sure_syncs`).
A copy from the last 130 ms of a part can therefore pass as `kept`. Disks in memory are never `old` in this way, so a campaign excuses no bug that drops synced entries.
`test_passing_trouble.py` has a copy put back after an orderly end, a crash and a kill, during a part and on a rig.

**Tests.** `test_a_disk_that_was_replaced_by_hand_is_recorded_as_empty` and `test_a_disk_that_the_scenario_empties_is_recorded_so_only_once`.
