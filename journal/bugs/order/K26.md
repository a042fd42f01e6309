# K26: RELCAN and TOTCAN break Agreement under two flips (no breach of ours)

**Found by** its author, and listed as a limit of 0.4.0. Judged by a model that did not write the code.

**How K26 shows.** `examples/canely/two-flips.toml` hides the error flag from the sender, and both baselines then deliver differently at two nodes.

**Why it stays.** They are the published protocols, kept for comparison, and both assume that a sender sees every rejection. Mending them would make the comparison false.
The run reports the breach and exits with 1. On the same input the default protocol keeps Agreement, which was run again for this entry.

**Test.** `test_two_flips_break_relcan_and_totcan`.
