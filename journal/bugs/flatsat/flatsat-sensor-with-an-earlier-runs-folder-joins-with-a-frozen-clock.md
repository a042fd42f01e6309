# flatsat-sensor-with-an-earlier-runs-folder-joins-with-a-frozen-clock

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/flatsat-sensor-with-an-earlier-runs-folder-joins-with-a-frozen-clock`.

**How it showed.** The sensor joined a new run, but its clock stood still and it sent nothing.

**Cause.** It started from the time saved in its folder, which nothing ties to a run.

**Fix.** It saves the run's name too, and asks for the group's before it trusts that time. A computer with an empty disk trusts it only if it hears no group.
My first fix gave no sensor its saved time. Its program then started at time 0, which `test_five_nodes_keep_one_order…` caught.

My second fix trusted the saved time if nobody answered, so a sensor that started before the new run's computers still froze. Now only an answer with its own run's name makes it trust that time. It waits a second for one, and otherwise starts with no time, as after a reboot.

`clock_error` gave the stack's bound, though the application was shown a held time. It is now none while that is so. A sensor that stays on while the computers begin a new run still stands still, since its clock may not step back.

**Cost.** Up to three frames, and their answers, at a sensor's start. With a saved time and no computer running, its program starts a second later, at time 0. A computer with no used disk listens for up to four beats.

**Test.** `test_a_sensor_with_an_earlier_runs_folder_takes_the_new_runs_time`, `test_so_does_one_that_starts_before_the_new_runs_computers` and `test_a_clock_that_stands_still_above_the_groups_time_has_no_bound`.
