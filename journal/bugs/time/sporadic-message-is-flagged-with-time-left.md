# sporadic-message-is-flagged-with-time-left

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Without a fault, messages that took 24.7 ms of their 28 were flagged `late`.

**Cause.** A sporadic stream's short form could claim a time that was an eighth of its deadline old.

**Fix.** Streams that could take that long claim the very step, as far as 2% of the bus pays for their long forms. The rest stays in `punctual-but-flagged`. [The options](../../limits-of-load.md#stale-claims) have the figures and the cost.

**Test.** `test_a_sporadic_message_with_a_twentieth_of_its_deadline_left_is_not_flagged`.
