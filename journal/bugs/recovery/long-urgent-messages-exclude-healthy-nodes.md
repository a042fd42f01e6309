# long-urgent-messages-exclude-healthy-nodes

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** With no fault, two urgent messages of 256 bytes on one tick made healthy nodes report `excluded`.

**Cause.** They outrank the vouches and held the bus for 7 ms, which counted as a stuck log.

**Fix.** An unbroken run of urgent frames that outlasts `Timing::confirm` is a jam. The second message is still late, and flagged.

**Test.** `test_long_urgent_messages_exclude_nobody`.
