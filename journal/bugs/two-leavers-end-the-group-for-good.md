# two-leavers-end-the-group-for-good

Found by a tester, a model that did not write the code.

Two of three computers were asked to leave at once, and one then went bus-off for 22 ms. Both ended up outside the view. Neither could
go, since the majority needed it, and neither asked to join, since it was leaving. Nothing was delivered again. 0.4.0 passes this input.

Test: `test_the_group_outlives_two_computers_that_leave_at_once` in tests/system/test_rare_runs.py.

Open: the test is an expected failure. Letting a needed leaver join again cured this input, but broke `membership/leave-rejoin` in 5 of
1,000 campaign seeds, since it had reported `excluded`. Counting voters of lower seats in `Computer::is_spared` did not cure it; why was
not traced.
