# flatsat-two-wrong-plan-computers-are-never-told: only a lone computer could go astray

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** Two computers with the wrong vehicle file waited in silence.

**Cause.** The roll let an unsettled stack on the bus among another plan's computers only if it heard none of its own plan.

**Fix.** It does so while those of its plan are fewer than a majority, or all blank, since neither can mix two runs.

**Still open.** A group of 0.6.0 answers no roll call, so a newer computer beside it still waits in silence.

**Cost.** None.

**Test.** `test_two_computers_with_a_wrong_plan_are_both_told`.
