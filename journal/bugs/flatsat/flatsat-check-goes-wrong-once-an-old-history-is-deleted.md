# flatsat-check-goes-wrong-once-an-old-history-is-deleted

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/flatsat-check-goes-wrong-once-an-old-history-is-deleted`.

**How it showed.** The next start took a deleted life's number again. `check` then blamed a sound run, or never read a life that had failed.

**Cause.** Lives were counted up to the first missing history.

**Fix.** The number is in the node's `state`, or is the highest in its folder. A missing life is an [unrecorded stretch](flatsat-check-fails-after-a-power-cut.md).

**Cost.** One more small file for each node.

**Test.** `test_missing_histories_are_named_and_blame_nobody`.
