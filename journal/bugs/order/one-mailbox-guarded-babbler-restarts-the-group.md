# one-mailbox-guarded-babbler-restarts-the-group

**Found by** a tester (a model that wrote none of the code).

**How it showed.** With one mailbox, a computer that repeated its old vouch made the group restart again and again.

**Cause.** The others objected each time. Their guardians held the second objection for a second, and it filled the only mailbox.

**Fix.** That of [the held objection](guardian-holds-a-second-objection-and-wrong-bytes-are-delivered.md). One now waits for a beat at most.

**Test.** `test_a_babbling_computer_stops_nobody_with_one_mailbox`.
