# kill-in-the-last-turn-has-no-crash

**Found by** a tester (a model that did not write the code), at 48a7129e.

**How it showed.** A program was killed while it was being told its `unknown` outcomes at the shutdown. The run reported `no-outcome`, "and its sender did not crash".

**Cause.** `Engine::stop_all` took no news after the last turn.

**Fix.** A node that dies in it gets its `crash`. That is dated a nanosecond after its last line, as in any other turn: the first try put it before that line.

**Test.** `test_a_program_that_is_killed_in_the_runs_last_turn_has_a_crash`.
