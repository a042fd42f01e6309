# firmware-fires-a-replaced-timer

**Found by** a tester of the clients (a model), at 59ef98c9.

**How it showed.** With the real stack, `on_timer` came 500 ms early, after a callback had moved the timer.

**Cause.** The runner tested the timer, ran callbacks, and fired it without looking again. It could also fire after `on_left`.

**Fix.** It looks again. **Cost.** None.

**Test.** `Runner.ATimerThatACallbackMovesAsItComesDueFiresAtItsNewTime`.
