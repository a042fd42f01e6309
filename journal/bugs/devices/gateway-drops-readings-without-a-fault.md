# gateway-drops-readings-without-a-fault

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/gateway-drops-readings-without-a-fault`.

**How it showed.** A device that sent once in each `min_gap_ms` lost one reading in about 10,000, on a proved vehicle, and the run passed. This is K6.

**Cause.** The gateway counted each gap from its last submit, in vehicle time. If that ran slower than the device's crystal, each reading waited a little longer, until the next replaced it. The checker counted in the same way.

**Fix.** The gap is by the node's own clock, less twice `clock_ppm`, and counts from when the reading was due, so a late timer does not add up either.
The checker works out each frame's turn from the device's frames alone, and reports one that was replaced after its turn.

We did not take the 1% that the stack allows any stream. A babbling device would then put 1% more on the main buses than the analysis counts.

**Cost.** A reading's stream may be three tolerances fast where another may be one. The checker's meter allows that, so its deadlines are still judged.

**Test.** `test_a_gateway_keeps_up_with_a_device_that_sends_in_every_gap` and `test_the_checker_sees_a_frame_dropped_within_a_timers_slack`.
