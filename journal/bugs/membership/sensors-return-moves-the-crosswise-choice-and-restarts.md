# sensors-return-moves-the-crosswise-choice-and-restarts

**Found by** a model tester, who was trying to break [the firm claims](wrong-plan-claims-a-cable.md). They caused it.

**How it showed.** Five computers start among crosswise cuts, and three of them run on cable a. One of those lacks b. A sensor that needs b then returns from a crash, and the group restarts without that computer.

**Cause.** A computer keeps its firmness for a whole series of roll calls. One that started during the series was absent then, so its claim counts for nothing, even once it is a member. A sensor is always firm.

**Tried.** If firmness may rise within a series, the bug is gone, and three tests of the old one fail again: a computer also becomes present when it merely hears no beats.
The gates would have to be told that a computer has voted, which takes a new wire from the software. That was not built.

**Still open.** We kept the firm claims, since the old bug was worse. It needed two cuts and one reboot, and restarted the group 40 times in 80 runs. This one needs a sensor's return as well.
The same tester saw a correct node excluded under crosswise cuts and noise, on one seed in six of two inputs, and on none before the firm claims. That was not traced.

**Test.** Expected to fail: `test_a_sensor_that_returns_on_the_other_cable_restarts_no_group`.
