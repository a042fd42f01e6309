# K20: the two checkers differ

**Found by** comparing `kestrel check` with the outside checker, on runs with tightened deadlines.

**How it showed.** They differed on 3 of 165 failing campaign runs. In two only `kestrel check` reported a refusal, and in one only the outside checker reported a slow leave.

**Cause.** The outside checker was wrong both times. It excused the refusals of a node that had been removed without need, and "a needless removal excuses nothing". And it gave a leaver 500 ms,
although a leaver must wait for its outcomes, and this one's messages had 800 ms.

**Fix.** A needless absence excuses no refusal. Both checkers had also let it excuse a late `accept`, and no longer do. A leave is slow if it takes 500 ms, of which 60 are not spent waiting for an outcome.

**Cost.** Runs that already fail may count more breaches.

**Tests.** `test_the_two_checkers_agree_on_refusals_after_a_needless_removal`, `NeedlessRemoval.ExcusesNoLateAccept` and `test_a_leaver_must_wait_for_its_outcomes_but_no_longer`.

**More differences,** in 254 failing runs of 3,002 relentless seeds.

| runs | who was wrong | fix |
| --- | --- | --- |
| 2 | `kestrel check` let Order hold after a needless restart, if the buses became crosswise soon afterwards. It judges a restart when its positions have settled, and by then had a new excuse to spend. | An excuse needs an `excluded` line from before the restart's first view. `Crosswise.ExcusesNoRestartThatWasOverBefore`. |
| 3 | The outside checker blamed the exclusions of a crosswise restart, if a lost quorum excused that restart too. | The clause on crosswise buses applies either way. `test_a_crosswise_restart_excuses_its_exclusions…`. |
| 1 | Neither, as far as was traced. Both fail the run, with 783 and 837 late messages. No choice of crosswise segments passes, and they seem to show different ones. | None. |
