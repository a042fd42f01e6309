# members-messages-unknown-at-the-end-of-a-run

**Found by** a tester of the core (a model), at cb807c0b.

**How it showed.** A run ended 100 ms after a healthy node had released 1.4 s of messages. Eleven of the 40 ended `unknown`.

**Cause.** The first message of every stream is offered at once, although few frames fit the mailboxes. Winding down refused only what had not been offered.

**Fix.** It also refuses a message whose last part has never been in a mailbox, and takes its frames back. **Cost.** None.

**What failed.** Refusing those only as the node stops left `unknown` the 16 that were in flight then.

**Left.** Those refusals break Timeliness. No system could do better: the bus needs 1.4 s for the messages, the run may go on for 1 s, and each must have an outcome.

**Tests.** `test_winding_down.py`: `test_a_backlog_that_outlasts_the_run_has_true_outcomes`, and `…_is_not_refused`, expected to fail.
