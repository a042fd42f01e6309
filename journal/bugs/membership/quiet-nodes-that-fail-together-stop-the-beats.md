# quiet-nodes-that-fail-together-stop-the-beats

**Found by** a model tester.

**How it showed.** Two mustered nodes were cut off for 30 ms, on a vehicle with 40 staggered urgent streams. No beat passed again, so they never left the view, and nor did a computer that crashed later.

**Cause.** While more than f² nodes are called, urgent data gets plain vouches in place of beats, until the called have answered. Failed nodes never answer, and only a beat ends their call.
Urgent messages that wait to share a round always left one to vouch for.

**Fix.** The invariant: beats have their share of the bus under any load. No beat is put off past the time of the next, and the pacer then makes it up.

**Cost.** If the life-signs of the called take longer than a beat, an urgent message can wait for the rest of them.

**Test.** `test_quiet_nodes_that_fail_together_are_removed_and_so_is_the_next`.
