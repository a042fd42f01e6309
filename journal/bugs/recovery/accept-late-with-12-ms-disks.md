# accept-late-with-12-ms-disks

**Found by** a tester (a model), with `campaign --proof`.

**How it showed.** With `disk_sync_ms = 12`, an accept came after 50.1 ms on a nearly idle vehicle, just after a rejoin.

**Cause.** The rejoin's syncs held up that of a checkpoint. The next announcement was then timed from that late start, although a vouch tells only of what came before the checkpoint.
So there seemed to be room for an unannounced sync, which began just before the next checkpoint and held that up by a whole sync.

**Fix.** It is timed from the checkpoint. No cost was seen.

**Test.** `test_a_checkpoint_whose_sync_begins_late_does_not_make_the_next_late`.
