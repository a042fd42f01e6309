# pool-fetch-shortens-an-earlier-copy

**Found by** a tester, a model, who read the code.

**How it showed.** `pool fetch` or `report` during a replay replaced the copy in `pool/so-far` by a shorter one. Had the replay then given another history, nothing of the flight would have been left.

**Cause.** Each fetch replaced the last, whatever it held.

**Fix.** An unfinished copy replaces only one that reaches no further.

**Cost.** None.

**Test.** `test_a_fetch_during_a_replay_keeps_an_earlier_copy_that_reaches_further`.
