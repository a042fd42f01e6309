# consent-excludes-the-node-a-frame-is-read-as

**Found by** a model tester, on real processes, just after [consent](../../consent.md) had landed.

**How it showed.** The computers and a correct node all read another's frame as the first part of that node's next message. The node reported `excluded`, and rejoined. Nothing wrong was delivered.
With the veto the whole group restarts, which the promises excuse. The loss of one member is less, but they do not excuse it.

**Cause.** No consent of its own fits that part, and only its removal drops it: `is_stuck` in `Follower::step`.

**Still open.** To try: a consent that does not fit enters the log and drops the parts before it. The outbox then sends the message again, and no removal is needed.

**Test.** `test_no_try_delivers_wrong_bytes_again[read-as-a-consenting-nodes]`, whose exclusions are listed in `tests/known_failures.toml`.
