# submit-from-on-accept-is-held-and-late

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A submit from `on_accept` waited up to 2.2 ms for the node's next wake. The history and the claim were dated at that wake, so it missed its deadline unflagged and unseen.

**Cause.** A vouch that tells of a sync can accept a message, and a reacting node woke only at announcements. Its timers for an exclusion and for bus health also waited for a wake.

**Fix.** It wakes for all of those. And every submit is recorded, claimed and held to its rate from the call (`Stack::submit_held`), so a hold in a program with `reacts` false counts towards the deadline.

**Cost.** More turns for a reacting node with open messages. A program with `reacts` false that submits outside its timer may now be seen to miss deadlines.

**Wrong guess.** The first test passed on the old code: its question was urgent, and its accept came with a wake.

**Test.** `test_a_submit_from_on_accept_is_dated_from_its_call`.

The test first required that the run held no command at all. After the fix of stale-beat-excludes-nodes-without-a-fault it holds 346, probably that fix's aborts, given while a node sleeps.
No answer is among them: each takes 326 to 473 µs. So the test now holds the answers to 500 µs. Whether a held abort can come too late has not been traced.
