# merge-still-forgets-a-failed-vehicle: a killed vehicle's record was not judged

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** A shard's vehicle broke Durability, and its bus was killed. The shard's command flew it afresh, and `merge` then passed.

**Cause.** A vehicle without a summary has no line in the ledger, and its record's findings lack what only the disks show.

**Fix.** `merge`, and a shard that goes on from its ledger, judge such a vehicle as `check` does. One that failed is kept. A fleet with programs still flies afresh, which is meant, and machines.md now says so.

**Cost.** Both read the whole record of each vehicle that has no result. The killed vehicle's own shard still exits with 2.

**Test.** `test_a_breach_of_a_killed_vehicle_is_merged_and_not_flown_away`.
