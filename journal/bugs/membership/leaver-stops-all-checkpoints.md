# A leaver that had to stay stopped all checkpoints (closed)

**Found by** a model tester, at 0.8.0.

**How it showed.** A leaving computer that was still needed stayed the state's first replica, with all its submits refused. No checkpoint followed, and a joiner never came into step.

**Cause.** Replicas chose the author by the view, as if every member could send.

**Fix.** The invariant is that a belief about who will send lapses when the message does not come. A replica then forgets the others: one in step sends a mark, and one out of step rebuilds.
Any mark is harmless, so they need not take turns. The last author goes on leading, or each checkpoint would wait anew. The wait doubles with each mark that comes to nothing, so that a late bus still ends a checkpoint.

To admit a leaver's checkpoints would have needed a change to the core, and cured only this cause of silence.

**Cost.** An outage of over twice the class's deadline can make a checkpoint begin again.

**Test.** `test_a_leaver_that_must_stay_holds_up_no_checkpoint`, in [`test_replicas.py`](../../../tests/system/state/test_replicas.py).
