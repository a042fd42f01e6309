# now-is-held-at-timer-beyond-clock-error

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** After an outage, `now` was 300 µs behind at a node with a timer, and claimed 30.

**Cause.** `now` waits at a timer's time until that has fired. It did so even when the clock had just leapt far past it.

**Fix.** It waits only while the clock is within half a reaction time of the timer, as the firmware's runner did. **Cost.** None.

**Test.** `ApplicationClock.ALeapPastATimerShowsAtOnce`.
