# cut-off-computer-delivers-in-a-dead-era

Found by a tester, a model that did not write the code.

At 125 kbit/s a computer was cut off in the middle of its vouch, and the others founded a new era. Its link came back during a refill,
and it stayed deaf for 1.33 s. Then its old vouch got out and completed a majority, so it delivered 11 entries of the ended era that
no other node has. It showed in 1 of 4,158 drawn runs. 0.4.0 passes this input.

Test: `test_a_computer_that_returns_during_a_refill_joins_the_new_era` in tests/system/test_rare_runs.py.

Open: the test is an expected failure.
