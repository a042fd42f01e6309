# resume-leaps-time-and-submits-nothing

**Found by** a tester (a model), at 59ef98c9.

**How it showed.** After a run of 450 s, `--resume --duration 0.1` submitted nothing, and said that all promises held.

**Causes.** The battery clocks were not recorded, so the founder took the whole earlier run for an absence and leapt by the worst drift. And timers were cut off by comparing vehicle time with the run's end in true time.

**Fix.** A part's end records what the clocks showed, and the next part's batteries go on from there. Timers end a duration after that. Setting the batteries to true time, as the find suggested, would step a fast clock back.

**Cost.** A part that was killed, or written by 0.4.0, has no such reading. The clocks then still leap, by three times `clock_ppm` of the time since the last one, but the scenario is played whole.
The end chunk has a new field, `clock_ns`, which older releases ignore.

**Test.** `test_resumed_time.py`.
