# decode-invents-deliveries-at-a-power-cut: the listener outlived the members

**Found by** a tester, a model that did not write the code, in 0.6.0.

**How it showed.** 10 of 28 power cycles gave up to 7 decoded deliveries that no node had made.

**Cause.** Members wait for an objection before they deliver. The listener let that wait run out on a bus that had lost its power.

**Fix.** Every batch is held until a later frame comes that only a node with a log sends. A founding or the capture's end drops it, with a remark.

**Cost.** A capture that stops in mid-flight may lack its last batch.

**Wrong turn.** Printing later let a lost vouch take the blame for flags that a wrong timestamp had put in doubt first.

**Test.** `test_a_power_cut_during_the_wait_for_an_objection_adds_no_delivery`.
