# now-steps-back-at-a-past-timer: `now` went back by 7 µs

**Found by** a tester, a model that did not write the code, at b8ef1beb.

**How it showed.** A program with `reacts` false set a timer just in the past from `on_accept`. `on_deliver` then saw a later time than the `on_timer` after it.

**Cause.** A correction of the clock was shown but not remembered, and a sleeping node does not aim its timer anew. So the timer fired as if on time.

**Fix.** The clock remembers the latest time that it has shown. The firmware's runner takes a firing timer's time from `now` itself, which by our reading cannot step back.

**Cost.** None.

**Test.** `ApplicationClock.ATimerThatFiresAfterALeapHasShownTakesNoTimeBack`.
