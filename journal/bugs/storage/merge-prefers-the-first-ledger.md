# merge-prefers-the-first-ledger

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** Given a shard's ledger from before a resume and the one from after it, `merge` passed or failed by their order.

**Cause.** Of two results for one item, the first won.

**Fix.** Two that differ are refused, with the ledger's name. The first fix counted their wall times too (merge-refuses-a-shard-that-ran-twice). **Cost.** None.

**Test.** `test_merge_does_not_choose_between_two_results_of_a_vehicle`.
