# K36

**Found by** the test of brief cuts, which a model wrote.

**How it showed.** Three computers were cut off in turn, each for under 2.5 ms, and the group restarted: 17 of 2,000 seeds.

**Cause.** The third cut forked the log just after a carry. The computer that the carry had left out still stood in the term before, so nobody could rule out
that it had vouched, or would vouch, for the other side.

**Fix.** A computer that hears a stand of another term sends an *invitation*, which names its term and the one before. One that stands in that earlier term
moves into the new one with no vouches, and says so. To the model this is following a carry and standing at once, so it needs no new rule. It can then be
an heir. 1 of the 2,000 seeds is left, and excused restarts fell from 46 to 3, and from 860 to 619 in 1,000 seeds of `moving_cuts`.

**Cost.** One more frame in such a carry.

**Left.** Seed 239: with three logs at once, one computer's probes hold up the others, and the testimonies then grow too long. `test_three_logs_at_once_restart_nothing`
is the expected failure.

**Test.** `test_a_cut_just_after_a_carry_restarts_nothing`.

**Since then** the frames have moved, and probes and questions that are in vain end sooner. Seed 239 passes, and none of seeds 1 to 1,000 restarts the group, with or without those two changes. So the cause is not shown to be
gone, but no input shows it. The test stays, as a plain one.
