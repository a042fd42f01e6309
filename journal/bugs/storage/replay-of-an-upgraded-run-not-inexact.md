# replay-of-an-upgraded-run-not-inexact

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** The replay command of a run that 0.4.0 began gave another history, and did not say `inexact`.

**Cause.** Only the vehicle and a kill were looked at.

**Fix.** So are the last part's release, and the hashes of its files. **Cost.** None.

**Tests.** `test_the_replay_of_a_run_that_another_release_began_is_inexact` and `test_the_replay_of_a_run_whose_scenario_was_edited_is_inexact`.
