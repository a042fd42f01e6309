# flatsat-sensor-with-an-earlier-runs-folder-joins-with-a-frozen-clock

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/flatsat-sensor-with-an-earlier-runs-folder-joins-with-a-frozen-clock`.

**How it showed.** The sensor joined a new run, but its clock stood still and it sent nothing.

**Cause.** It started from the time saved in its folder, which nothing ties to a run.

**Fix.** Only a computer with a used disk trusts that time. Any other node takes the group's. The tester's other point is left: `clock_error` ignores a clock that is held above the group's time.

**Cost.** A sensor has no vehicle time until it hears a group. A computer with an empty disk listens for up to four beats as it starts.

**Test.** `test_a_sensor_with_an_earlier_runs_folder_takes_the_new_runs_time`.
