# gateway-drops-the-last-readings-of-a-run

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/gateway-drops-the-last-readings-of-a-run`.

**How it showed.** A reading that was on the segment, or waiting for its gap, at the run's duration was counted as sent and never delivered.

**Cause.** The simulator stopped every timer and submit at the duration, and the gateway shared its program's timer.

**Fix.** A device's frame is the submit that stops at the duration. The gateway has a wake-up of its own, and the run goes on until the segments and the gateways are empty.
A node that is being switched off gives its gateway a last call, on a flatsat too.

Stopping the devices a gap earlier was the other way. A run that is ended by Ctrl-C does not know its end that early, so its replay would have differed.

**Cost.** A history may have `submit` lines of readings after the duration, and `segment_end` comes later.

**Test.** `test_a_reading_that_waits_as_the_run_ends_is_delivered` and `test_a_reading_whose_gap_outlasts_the_run_is_delivered`.
