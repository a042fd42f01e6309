# refill-takes-the-gaps-of-a-sender-with-two-mailboxes

**Found by** a tester (a model that wrote none of the code).

**How it showed.** With `tx_mailboxes = 2`, a node that needed 61% of the bus was late or refused for as long as a rebooted computer was refilled.

**Cause.** It had one mailbox for slow frames, and so missed the arbitration after each. A frame of the refill took every such gap.

**Fix.** On such a plan, slow frames take both mailboxes. That restores the rule that chunks rank below all data. [The options](../../limits-of-load.md#two-mailboxes) have the figures and the cost.

**Test.** `test_a_refill_costs_a_busy_sender_with_two_mailboxes_no_deadline`.
