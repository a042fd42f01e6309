# leaving-computers-wait-for-each-other

**Found by** a model tester.

**How it showed.** Two of four computers left together. In 3 of 103 such pairs, neither got `on_left` for up to a minute.

**Cause.** A leaver goes only once a majority has vouched without it. All leavers were equally reluctant to vouch, so their clocks decided who was needed, and could keep choosing the one that had to go first.

**Fix.** The invariant: leavers never tie. One that is out of the view is more reluctant than a member, and stewards rank by seat.

**Wrong guess.** With only the first rule, 3 of 594 leaves still took over 500 ms: two stewards took turns, so neither's vote lapsed.
On stock adapters the turns are too uneven for the second rule, and a leave still took 4.7 s. So a steward also goes after one round in which a steward of a lower seat took its place.

**Cost.** A round that needs such a computer waits one frame more for each of these ranks.

**Test.** `test_computers_that_leave_together_go_in_turn`.
