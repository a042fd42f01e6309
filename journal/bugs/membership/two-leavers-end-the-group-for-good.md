# two-leavers-end-the-group-for-good

Found by a tester, a model that did not write the code.

Two of three computers were asked to leave at once, and one then went bus-off for 22 ms. Both ended up outside the view. Neither could
go, since the majority needed it, and neither asked to join, since it was leaving. Nothing was delivered again. 0.4.0 passes this input.

Test: `test_the_group_outlives_two_computers_that_leave_at_once` in tests/system/membership/test_stuck_logs.py, and
`test_a_needed_leaver_that_loses_its_membership_keeps_the_group_going`.

Cause: data is void while the members are fewer than a majority. That was meant to last until the others had rejoined, which a leaver may not do.
And a leaver went only if a majority of the computers were in the view, although here a majority was voting without it.

Fix: such a computer says in the log that it is a *steward*. It then counts for that rule, and its disk is asked like a member's. One that has no vote
goes as soon as a majority has vouched without it. Of 600 drawn runs with too many leavers and a few faults, 59 stood still before, and none now.

Cost: a new frame, and on such a vehicle one member's failure can leave a message accepted that only the disks have.

What failed: letting a needed leaver join again broke `membership/leave-rejoin` in 5 of 1,000 campaign seeds, since it had reported `excluded`.
