# merge-still-forgets-a-failed-vehicle: a killed vehicle's record was not judged

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** A shard's vehicle broke Durability, and its bus was killed. The shard's command flew it afresh, and `merge` then passed.

**Cause.** A vehicle without a summary has no line in the ledger, and its record's findings lack what only the disks show.

**Fix.** `merge`, and a shard that goes on from its ledger, judge such a vehicle as `check` does. One that failed is kept. A fleet with programs still flies afresh, which is meant, and machines.md now says so.

**Cost.** Both read the whole record of each vehicle that has no result. The killed vehicle's own shard still exits with 2.

**Test.** `test_a_breach_of_a_killed_vehicle_is_merged_and_not_flown_away`.

**Later: with programs.** Flying a failed vehicle afresh was a false pass, whether it was meant or not. A shard now keeps any failure while its job and its programs' hashes are the same, and flies only the other vehicles again.
After a fix in a library, which no hash covers, the user needs another `--out`. A vehicle that failed without a result also counts in the summary's `promises` and `violations`, which used to say `held` and 0.
`test_a_shard_keeps_a_failure_until_its_programs_change` and `test_an_interrupted_resume_still_fails_for_a_vehicle_that_it_did_not_reach` show both.
