# two-plans-take-turns-on-stock-adapters (open)

**Found by** the second reader of the changed tests (a model), who was looking for a seed that shows a known issue.

**How it showed.** That issue said that two plans' groups can both run for over five removal times after they meet. Five of 400 seeds seemed to show it, in runs of 2 s. In runs of 4 s, 36 of 250 did, by up to 16 removal times.

**Wrong guess.** Both did not run. The test took each group's last vouch. In the six runs that we drew, one group ended within 0.2 s of the meeting. One to three seconds later its computers founded a group again, and the other ended at that instant.
No run delivered wrong data.

**Likely cause,** by reading. `Founder::poll` holds back only for two beats after a frame that may be a stranger's vouch. `Joiner::on_frame` leaves out those with the identifiers of its own plan's vouches, and stock adapters can leave such a gap.

**Cure to try.** After a challenge has been answered, hold back until the time of two banners has passed without one. That would slow the start of a vehicle whose old computers have just been switched off.

**Test.** `OtherPlan.TwoGroupsOnStockAdaptersStillTakeTurns` is expected to fail.
