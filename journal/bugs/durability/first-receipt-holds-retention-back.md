# Retention dropped nothing if restarts came sooner than checkpoints (closed)

**Found by** a model tester, at 0.8.0.

**How it showed.** With a checkpoint every 30 s and a power cycle every 20, the disks kept 193 s of a run of 195, under a limit of 2 s.

**Cause.** The floor of retention is the checkpoint of an earlier receipt that is known to be accepted. The first receipt of a membership knows of none, and there was never a second.

**Fix.** The invariant is that each membership's first checkpoint becomes the floor once its receipt is accepted. Its author then sends that receipt again, naming itself.

A disk could instead take the newest receipt below its frontier. But one from an earlier era may be below that and yet on one disk only, and a power cut would then leave a log that begins after the last receipt.

**Cost.** One more message of 16 bytes after each start of the group.

**Test.** `test_retention_goes_on_though_no_membership_has_a_second_checkpoint`, in [`test_replicas.py`](../../../tests/system/state/test_replicas.py).
