# stale-beat-excludes-nodes-without-a-fault

Found by a tester, a model that did not write the code.

With no fault, a computer sent the very same beat again 56 or 115 ms later, and sensors were excluded. It showed in 2 of about 7,300
runs of `campaign --proof`. 0.4.0 passes both inputs.

Test: `test_a_beat_that_is_loaded_again_excludes_nobody` in tests/system/test_rare_runs.py.

Open: the test is an expected failure.
