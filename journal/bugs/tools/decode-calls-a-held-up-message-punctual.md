# decode-calls-a-held-up-message-punctual

**Found by** the pool's developer, a model, on a tester's lead.

**How it showed.** `decode` printed `late: false` for messages that every member had late, up to 34 ms after the listener. 700 random runs with gates showed nothing. Of 400 on four other vehicles two did, both with stock adapters.

**Cause.** Members with stock adapters wait for a veto until the bus is idle, and error frames keep it busy. The listener is not told of those, and so saw an idle bus. Our first guess, a vouch that only some had kept, was wrong.

**Fix.** If error frames come while entries wait for a veto, their `late: false` becomes null. Their `t` is still the listener's. The reader of captures keeps only the count of error frames, and not their times.

**Cost.** Fewer flags are known beside errors. A capture without error frames can still be misread so.

**Test.** `test_a_message_that_error_frames_have_held_up_is_not_called_punctual`.
