# two-plans-take-turns-on-stock-adapters

**Found by** the second reader of the changed tests (a model), who was looking for a seed that shows a known issue.

**How it showed.** That issue said that two plans' groups can both run for over five removal times after they meet. Five of 400 seeds seemed to show it, in runs of 2 s. In runs of 4 s, 36 of 250 did, by up to 16 removal times.

**Wrong guess.** Both did not run. The test took each group's last vouch. In the six runs that we drew, one group ended within 0.2 s of the meeting. One to three seconds later its computers founded a group again, and the other ended at that instant.
No run delivered wrong data.

**Cause.** The ended group's computers held back only for two beats after a frame that may be a stranger's vouch. A group's beats go through four identifiers, and in the traced run the other plan took one of those for a hello and a pledge. That left a gap of just over two beats.

**Fix.** Once another plan has shown itself, each such frame holds them back for a whole turn of the identifiers. None of 150 seeds then takes turns.

**Test.** `OtherPlan.TwoGroupsOnStockAdaptersTakeNoTurns`
