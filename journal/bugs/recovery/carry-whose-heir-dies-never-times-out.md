# carry-whose-heir-dies-never-times-out

**Found by** a test of the core's order and membership (a model that did not write the code).

**How it showed.** An heir died before its first vouch. The group stood still for a second, or with a pulse line for good.

**Cause.** Every snapshot restarted the carrier's stall timer, and nodes that could not join kept pleading for more.

**Fix.** Only the first two snapshots after a carry do. The group is back in under 70 ms.

**The same mistake elsewhere.** Every timeout of order and membership was read for it. Two more could be restarted for as long as a babbler repeats
one frame at its guardian's rate:

- A repeated question or probe kept a standing computer from giving up. A stand now ends four stall times after the log was found stuck.
- A repeated anchor kept joiners waiting for a snapshot that never came. An anchor that equals the last is now dropped.

**Tests.** `test_pleas_do_not_keep_a_carry_waiting_for_a_dead_heir`, and `tests/protocol/repeats_test.cpp`.
