# decode-flags-punctual-messages-late-behind-a-veto-wait

**Found by** a tester (a model), at 0ca75c54.

**How it showed.** With `reaction_us = 100` and no fault, `decode` flagged 42 of 400 messages, and `check --capture` exited with 1.

**Cause.** Several rounds can wait for a veto at once, and the listener's timer fired only once between two frames.

**Fix.** It fires for each.

**Cost.** None.

**Tests.** `test_rounds_that_wait_for_a_veto_together_are_each_on_time`.
