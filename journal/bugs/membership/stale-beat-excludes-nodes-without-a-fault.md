# stale-beat-excludes-nodes-without-a-fault

Found by a tester, a model that did not write the code.

With no fault, a computer sent the very same beat again 56 or 115 ms later, and sensors were excluded. It showed in 2 of about 7,300
runs of `campaign --proof`. 0.4.0 passes both inputs.

Test: `test_a_beat_that_is_loaded_again_excludes_nobody` in tests/system/membership/test_stuck_logs.py.

Cause: a frame was loaded again while its first copy was on the wire. `Transmitter::on_sent` took the mailbox for empty, and the guardian
held the second copy until it had forgotten the first.

Fix: for any kind of frame, `on_sent` aborts a mailbox that was loaded while a replaced frame could be on the wire. It costs that abort.

That fix had a bug of its own, found by a second reader (a model). A computer could be asleep when its frame was sent, so the abort waited for its next wake:
6 times in 2 s of six-nodes. The guardian held the copy meanwhile, and no harm was seen. Now a mailbox counts only if its frame may be one that was just
replaced, and the node then wakes when any frame is sent. The time in which a replaced frame may still go also grows with a slow `reaction_us`.
Test: `test_no_command_waits_for_a_wake_if_the_program_reacts`.
