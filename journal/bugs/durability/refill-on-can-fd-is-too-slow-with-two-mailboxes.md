# refill-on-can-fd-is-too-slow-with-two-mailboxes

**Found by** a model tester. Its folder in `shared/bugs` has this name.

**How it showed.** With two mailboxes and `reaction_us = 100`, a refill on CAN FD took 18 to 20 s, where 14.5 are allowed.

**Cause.** One mailbox is kept for urgent frames. So one part waited at a time, and the bus lay idle for a reaction after each.

**Fix.** A computer with two mailboxes lends the second to its pages if a reaction takes over a fifth of a frame. That refill now takes 12.6 s. With three, a member still keeps one, since proofs count on it.

**Cost.** While it serves a refill, such a computer's urgent frame can miss one arbitration. No proof covers fewer than three mailboxes.

**Test.** `test_two_mailboxes_keep_a_can_fd_refill_back_to_back`.
