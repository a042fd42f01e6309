# timer-never-fires-before-the-first-join

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A node that was cut off from power-on never got its watchdog timer.

**Cause.** Timers are in vehicle time, which it had not learnt.

**Fix.** After 100,000 bit times without vehicle time, a timer counts from its call on the node's own clock, in the simulator and in firmware. `now` stays 0.

**Cost.** Such a node cannot know whether the first view has come, so on hardware a timer can fire before it.

**Rejected.** Letting `now` run on the node's own clock. It never steps back, so a sensor that was powered ten seconds before the computers would then stand still for ten seconds. Without the wait, timers would fire during every ordinary boot.

**Since then** that callback has become [`on_no_time`](timer-fires-early-after-a-slow-start.md), which removes the cost.

**Test.** `test_a_node_that_never_learns_the_time_is_told_so` and `Runner.WithoutVehicleTimeTheBoardsClockSaysSo`.
