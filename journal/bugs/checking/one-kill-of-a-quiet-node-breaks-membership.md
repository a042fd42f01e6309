# one-kill-of-a-quiet-node-breaks-membership: a dead node's gates answered musters

**Found by** a tester, a model that did not write the code, in 0.6.0.

**How it showed.** One SIGKILL of a thruster broke Membership in 8 of 10 runs, with removals of up to 36 ms.

**Cause.** The crash is dated at the node's last turn, since its history ends there. A quiet node had no turn for up to 40 ms, and its simulated gates answered meanwhile.

**Fix.** Mustered nodes get a turn just before each muster. A dead one is then switched off before its slot.

**Cost.** One more turn for each such node and muster.

**Rejected.** Dating the crash when the controller leaves the wire would show a correct member that misses deliveries.

**Test.** `test_a_quiet_node_that_is_killed_is_removed_in_time`.
