# checker-blames-a-standby-that-waits-for-a-busy-bus

**Found by** a tester (a model that did not write the code), after 409fb173.

**How it showed.** A third node's burst put a claim off, nothing was lost, and the checker broke `reading-lost`.

**Cause.** A standby counts only time in which the bus has room. The checker had been narrowed to allow the deadline only for a gateway's own messages.

**Fix.** It also allows the deadline if one release of all streams can fill the bus for `removal_ms`.

**Cost.** On such a vehicle it sees a missing claim as late as it did before it was narrowed.

**Test.** `test_the_checker_demands_no_claim_while_a_third_node_fills_the_bus`.
