# consent-makes-a-stock-tick-late

**Found by** a model tester, on real processes, minutes after [consent](../../consent.md) had landed.

**How it showed.** Twelve stock sensors release four messages each at once. With consent, 95 of 384 were late without any fault, for none.

**Cause.** Stock plans have no proof, and their test of room counted each adapter's backlog but not the bus's.

**Fix.** It counts both. That vehicle keeps the veto.

**Test.** `test_stock_nodes_that_release_together_keep_their_deadlines`.
