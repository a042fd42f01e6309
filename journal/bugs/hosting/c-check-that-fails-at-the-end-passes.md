# c-check-that-fails-at-the-end-passes

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/c-check-that-fails-at-the-end-passes`.

**How it showed.** A false `kestrel_check` after the main loop left the run's status at 0.

**Cause.** A call that could not reach the host returned before it looked at the condition.

**Fix.** The process keeps its first *stray failure*. The node or plant reports it at its next turn, if there is one, and the library's exit handler turns a status of 0 into 2.

**Left.** `kestrel_check_state` after the end returns `KESTREL_ENDED` and compares nothing, since the bus has gone.

**Cost.** One load in each turn.

**Test.** `test_a_false_check_fails_the_run_even_if_the_call_fails`.
