# unproved-streams-shown-as-proved

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Without a monitor, every row of `analyze` said `ok`, and the JSON and the report gave bounds.

**Cause.** Only the verdict looked at the obstacle.

**Fix.** With an obstacle no time has a bound, so no output can show one.

**Cost.** None.

**Test.** `test_proved_times.py`: `test_nothing_has_a_bound_on_hardware_that_the_analysis_does_not_cover`.
