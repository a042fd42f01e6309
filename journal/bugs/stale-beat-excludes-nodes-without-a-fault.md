# stale-beat-excludes-nodes-without-a-fault

Found by a tester, a model that did not write the code.

With no fault, a computer sent the very same beat again 56 or 115 ms later, and sensors were excluded. It showed in 2 of about 7,300
runs of `campaign --proof`. 0.4.0 passes both inputs.

Test: `test_a_beat_that_is_loaded_again_excludes_nobody` in tests/system/test_rare_runs.py.

Cause: a frame was loaded again while its first copy was on the wire. `Transmitter::on_sent` took the mailbox for empty, and the guardian
held the second copy until it had forgotten the first.

Fix: for any kind of frame, `on_sent` aborts a mailbox that was loaded while a replaced frame could be on the wire. It costs that abort.
