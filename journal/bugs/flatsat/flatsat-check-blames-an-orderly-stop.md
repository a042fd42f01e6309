# flatsat-check-blames-an-orderly-stop

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/flatsat-check-blames-an-orderly-stop`.

**How it showed.** Nodes that were stopped 0.1 s apart broke `leave-excluded`.

**Cause.** The signal was recorded as a `leave`, though the node only winds down.

**Fix.** It is recorded as `switch_off`.

A history of 0.6.0 still has the `leave`. That is read as a `switch_off` if the life ends within 1.5 s and has no `left`.

**Cost.** 0.6.0 cannot read a new history. In one of its own, a true leaver that was killed so soon is not held to a leaver's duties.

**Test.** `test_nodes_that_are_stopped_in_turn_lose_few_readings_and_break_nothing`.
