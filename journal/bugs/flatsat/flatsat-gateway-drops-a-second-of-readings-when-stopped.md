# flatsat-gateway-drops-a-second-of-readings-when-stopped

**Found by** a tester (a model that did not write the code), at 54b18277. Its input is `shared/bugs/flatsat-gateway-drops-a-second-of-readings-when-stopped`.

**How it showed.** `SIGTERM` to an active gateway that was a computer lost 51 readings.

**Cause.** It stayed in the view for the others' sake, and refused all submits.

**Fix.** That of [the leaver](../devices/leaving-gateway-stays-active-and-drops-all-readings.md). It passes readings on until 50 ms before it may go.

**Cost.** None.

**Test.** `test_nodes_that_are_stopped_in_turn_lose_few_readings_and_break_nothing`.
