# K22: a test of unjudged deadlines rested on timing

**Found by** the developers, and again when the fixes for 0.5.0 moved the first frames.

**How it showed.** With noise from time 0, the first millisecond was sometimes within the bound. It was then rightly judged, and the tests that expect `not judged` failed.

**Fix.** Their noise begins at power-on, so the run is beyond the bound at time 0. The assertions are the same. The first input still runs, as
`test_noise_from_time_zero_costs_no_deadline_before_it_passes_the_bound`, and whatever it breaks is a pinned known failure.
