# standby-forgets-equal-commands-after-a-stall

**Found by** a tester (a model that did not write the code), at 0ca75c54.

**How it showed.** A gateway woke from a stall, wrote the first of five equal steps and was removed. The standby wrote none of the others.

**Cause.** It took steps that had gone unheard for ones that it had missed, and matched the frame with the newest.

**Fix.** It believes that only once the other gateway has written and then idled again.

**Cost.** A standby that did miss equal steps needs two more of them to find out, where it needed one.

**Test.** `test_steps_are_counted_when_a_stalled_gateway_writes_only_the_first`.
