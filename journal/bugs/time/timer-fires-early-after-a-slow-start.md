# timer-fires-early-after-a-slow-start

**Found by** a tester (a model). The fix of [timer-never-fires-before-the-first-join](timer-never-fires-before-the-first-join.md) caused it.

**How it showed.** The group started 300 ms after power-on, and one node was cut off until after that. Its timer for 200 ms fired before it had joined, with `now` at 0.
In firmware every node could get one early in a start that took over 100,000 bit times.

**Cause.** One callback had two meanings. That node hears the same as one whose group started at once: nothing. Whatever time it chooses to fire at, a group that
starts later makes it early, and never firing leaves it without a watchdog. We first concluded that no fix was possible, which is true only of a single callback.

**Fix.** `on_timer` waits for vehicle time. `on_no_time` comes at the moments when the early timers did, and leaves the timer set. The simulator now gives it before the
first view too, and with a pulse line, as a board does.

**Of the same kind.** The simulator aimed a timer as if the clock always ran. A clock that a large correction holds still made it fire early, with `now` pushed
forward to match. The aim now looks past the hold, and a timer that finds the clock behind it is aimed again.

**Rejected.** One `on_no_time` at a fixed time after the start. A program could then choose neither its watchdog's delay nor a period for its safe mode.

**Cost.** A program that used `on_timer` as its watchdog must override `on_no_time`.

**Tests.** `test_a_timer_is_not_early_at_a_node_that_is_cut_off_through_a_slow_start`, `test_a_safe_mode_can_loop_until_the_group_starts`, `Runner.ATimerWaitsForVehicleTime`
and `ApplicationClock.ATimerWaitsForAClockThatIsHeldStill`.

Of 708 runs, 59 have another history, as when a release now waits 2 µs for a held clock. Of 1,500 campaign seeds 21 fail, against 22.
