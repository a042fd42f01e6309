# upgrade-advice-for-timers-kills-the-program

**Found by** a tester (a model that did not write the code), at 48a7129e.

**How it showed.** A program set its timer again while `now` was 0 and there was no `clock_error`, as the changelog advises. If that timer was for time 0 and
its node joined after 100 ms, it failed with "keeps setting a timer that is already due". In firmware it would have taken all the processor's time.

**Cause.** Without vehicle time a timer counts from its call, so one for time 0 was due at once, every time.

**Fix.** Without vehicle time, timers come at least 100 bit times apart, in the simulator and in firmware. That is about a frame, and the time is learnt
from frames. A node that learns it aims the timer afresh.

**Cost.** Such a node's loop runs at 10 kHz at most, on a bus of 1 Mbit/s.

**Tests.** `test_a_timer_can_be_set_again_until_the_node_knows_the_time` and `Runner.WithoutVehicleTimeATimerForTimeZeroCanBeSetAgain`.
