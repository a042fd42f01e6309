# hand-replaced-disk-is-recorded-as-kept

**Found by** a tester, a model that did not write the code.

**How it showed.** A disk was removed by hand, and the run resumed with another computer down. Rightly no group formed, but Recovery was called broken, and the replay command passed.

**Cause.** A restart's `disk` came only from the scenario.

**Fix.** A computer says whether its disk is empty as it starts and as it loses power. One that has become empty in between is recorded so, and makes the replay `# inexact`.

**Older copies (K36).** At a resume, a disk is `old` if it lacks more of what the record says it synced than can wait for an accept. `test_a_disk_that_was_put_back_by_hand_is_recorded_as_old` shows that.

**Still open.** That needs a local disk whose computer ran until the part's orderly end. After a crash or a kill the record does not know what was synced, and a false `old` would excuse real losses.
`test_a_disk_that_was_put_back_while_its_computer_was_down_is_recorded_as_old` is the known failure.

**Tests.** `test_a_disk_that_was_replaced_by_hand_is_recorded_as_empty` and `test_a_disk_that_the_scenario_empties_is_recorded_so_only_once`.
