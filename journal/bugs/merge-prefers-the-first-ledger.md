# merge-prefers-the-first-ledger

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** Given a shard's ledger from before a resume and the one from after it, `merge` passed or failed by their order.

**Cause.** Of two results for one item, the first won.

**Fix.** Two that differ are refused, with the ledger's name. **Cost.** So are two separate runs of one fleet's shard, since their times differ.

**Test.** `test_merge_does_not_choose_between_two_results_of_a_vehicle`.
