# one-brief-cut-of-a-computer-breaks-timeliness-by-a-refusal (open)

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A computer was cut off for 3.8 ms. It refused a later message as `queue_full`, and reported `excluded` 0.6 ms after that. The run broke Timeliness. Nothing was lost.

**Ruling.** The checker is right. For 20 ms after its fault a node may be removed, and has no deadlines. But it is correct, and a correct member's messages are never refused.

**Cause.** The computer has missed frames, so its messages do not get into its log. `Outbox::launch` refuses the next one at its deadline, to end a backlog, before the computer has found out that it is out.
Of 200 cuts of 3 to 5 ms, 7 show it with a deadline of 5 ms, and 62 with one of 3 ms.

**Cure to try.** Refuse nothing as overdue while the log stands still. The exclusion then refuses it with the true reason.

**Test.** `test_a_computer_refuses_nothing_between_a_brief_cut_and_its_exclusion` is expected to fail.
