# pulse-flags-submit-from-first-view-late

**Found by** a tester of the clients (a model), at 59ef98c9.

**How it showed.** With `time_source = "pulse"` and no fault, a submit from the first `on_view` was flagged late.

**Cause.** The simulated pulse read minus 24 hours until the bus told the node of time 0, a turn later.

**Fix.** Until then the node takes its own first view for time 0. **Cost.** None.

**Test.** `test_with_a_pulse_a_submit_from_the_first_view_is_on_time`.
