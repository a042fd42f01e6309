# guardian-mutes-urgent-streams-for-good-after-a-short-babble

**Found by** a tester (a model that wrote none of the code).

**How it showed.** An urgent frame failed once, and its node babbled for 1 ms during the retry. It never sent an urgent message again.

**Cause.** The babble made the guardian drop urgent frames until the next new one. The retry then succeeded, and the simulated guardian stopped looking at loads, so it never saw a new one.

**Fix.** It looks at loads for as long as it drops frames, as docs/porting.md always said.

**Test.** `test_urgent_messages_go_again_after_a_babble_during_a_retry`.
