# k27-refusals-after-a-restart-on-a-slow-bus (K27)

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** At 125 kbit/s, 31 messages were refused over a second after a restart of the group.

**Cause.** That of [the same bug at 1 Mbit/s](restart-stalls-outcomes-and-refuses.md).

**Fix.** The same.

**Test.** `test_open_outcomes.py`: `test_nor_on_a_slow_bus`.
