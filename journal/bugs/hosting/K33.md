# K33: traffic between machines was not encrypted

**Found by** its author, and listed as a limit of 0.4.0.

**Fix.** K33 was cured with [node-obeys-a-bus-without-the-token](node-obeys-a-bus-without-the-token.md), which has the cause and the cost. Every connection is TLS 1.3.

**Test.** `test_nothing_can_be_overheard_or_replayed`.
