# cut-off-gateway-with-a-pulse-clock-keeps-writing-a-stale-command

**Found by** a tester (a model that did not write the code), at a3f07604. Its input is `shared/bugs/cut-off-gateway-with-a-pulse-clock-keeps-writing-a-stale-command`.

**How it showed.** With a pulse line, a computer that was cut off overwrote each new set point 500 ms later.

**Cause.** Our fix of the cut-off gateway took a clock's bound as proof that the group was heard. A pulse always gives one, and such a computer is not excluded.

**Fix.** The gateway asks its stack when the log last moved.

**Cost.** None.

**Test.** `test_a_cut_off_computer_with_a_pulse_does_not_restore_its_set_point`.
