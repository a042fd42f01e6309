# stock-leaver-holds-back-a-needed-vouch

**Found by** `campaign --stock`, seed 626201107. A model traced it.

**How it showed.** Of five computers, one is dead, one has missed a frame and one is leaving. A fourth, which is healthy, is excluded. That happened at 7 of 40 instants, and at none without the leave.

**Cause.** `Computer::next_turn` puts a leaver's beat off by two turns, although the majority needs it. Since some log differs, `Stall::timeouts` gives a voter only one `confirm` after a vouch in vain. It stands, and the others go on without it.

**Fix.** It takes those two turns only while no computer differs or stands.

**Test.** `test_a_leaver_that_the_majority_needs_costs_no_other_computer_its_membership`.
