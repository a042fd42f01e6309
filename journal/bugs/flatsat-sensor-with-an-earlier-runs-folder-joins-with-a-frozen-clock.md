# flatsat-sensor-with-an-earlier-runs-folder-joins-with-a-frozen-clock

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/flatsat-sensor-with-an-earlier-runs-folder-joins-with-a-frozen-clock`.

**How it showed.** The sensor joined a new run, but its clock stood still and it sent nothing.

**Cause.** It started from the time saved in its folder, which nothing ties to a run.

**Fix.** It saves the run's name too, and asks for the group's before it trusts that time. A computer with an empty disk trusts it only if it hears no group.
My first fix gave no sensor its saved time. Its program then started at time 0, which `test_five_nodes_keep_one_order…` caught.

**Left.** A sensor that is started before the new run's computers gets no answer, and its clock stands still like that of one which stayed on. Also `clock_error` ignores a clock that is held above the group's time.

**Cost.** Up to two frames, and their answers, at a sensor's start. A node with a saved time and no used disk listens for up to four beats as it starts.

**Test.** `test_a_sensor_with_an_earlier_runs_folder_takes_the_new_runs_time`.
