# decode-misses-a-wrapped-late-flag

**Found by** a tester of the fixes for 0.5.0 (a model).

**How it showed.** After an outage of a whole wrap, `decode` called a message timely that every member had flagged.

**Cause.** Only members noted standstills, and a listener is none.

**Fix.** Any node that follows the log notes them. **Cost.** None.

**Test.** `test_a_stamp_that_has_come_round_is_flagged_as_at_the_members`.
