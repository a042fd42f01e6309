# merge-forgets-a-broken-vehicle-that-was-interrupted: only finished vehicles reached the ledger

**Found by** a tester, a model that did not write the code, at 54b18277.

**How it showed.** A shard broke Durability and was then interrupted. `merge` said `held`, and only that the shard was missing.

**Cause.** A vehicle that was cut short had no line in the ledger. Running the shard again flew it afresh.

**Fix.** One that has failed gets a line marked `cut_short`. It is merged and not flown afresh, and its shard stays unfinished.

**Cost.** None.

**Test.** `test_a_breach_of_an_interrupted_shard_is_merged_and_not_flown_away`.
