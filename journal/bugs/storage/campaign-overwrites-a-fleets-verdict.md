# campaign-overwrites-a-fleets-verdict

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** `campaign --out` took a fleet's folder, and replaced its summary.

**Cause.** Both mark their folder alike, and a fleet without shards has no ledger to tell it by.

**Fix.** A folder with a fleet's vehicles is refused. **Cost.** None.

**Test.** `test_a_campaign_leaves_a_fleets_folder_alone`.
