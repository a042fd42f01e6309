# A rebuild never ended, or took as long as the log (closed)

**Found by** model testers, at 0.8.0.

| how it showed | cause |
| --- | --- |
| A replica without a disk rebuilt for ever, on a bus at 26% load. | Each replay was called off after one backlog of inputs, and after every eight it fetched every stream's last message, to look for a receipt. |
| With a new disk in the only replica, a rebuild took 15 s after 300 s of log. | It took the receipts that the refill had brought, oldest first, for the newest. |
| With `patience_ms = 1000`, a replica was in step after 12.6 s. | Once it was blocked, the program's replay took the fetch and kept it. |

**Fix.** The invariant is that a rebuild asks once for the newest receipt, and reads from there once. [The design's entry](../../replicated-state.md#the-rebuild-as-one-read) has the options and their times.
Those three now take 0.2 s, 1.4 s and about as long as without the replay.

**Cost.** On Kestrel-9 the median rebuild after a power cycle takes 0.54 s for 0.52, and 1.67 s for 1.31 if a replica's disk is lost. The slowest is as it was.

**Test.** The last two in [`test_replicas.py`](../../../tests/system/state/test_replicas.py), and `test_a_programs_replay_does_not_outlast_its_replicas_patience` in [`test_state_programs.py`](../../../tests/system/state/test_state_programs.py).
