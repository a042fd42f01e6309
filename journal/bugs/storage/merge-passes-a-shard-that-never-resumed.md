# merge-passes-a-shard-that-never-resumed

**Found by** a tester of the tools (a model), at b8ef1beb.

**How it showed.** One of two shards was resumed with the same options. `merge` reported a whole, green fleet, with the other shard's results from the part before.

**Cause.** A ledger did not say which part it was of.

**Fix.** It counts its resumes, and `merge` refuses ledgers that cannot be of one part. A shard that was cut short may be resumed alone, just to finish, or with all the others, so its count is a range.
A flag for "resumed" would have missed the second resume.

**Cost.** A finished shard that is resumed once too often makes the others follow. One optional key in a ledger's first line.

**Tests.** `test_shards_in_one_folder_resume_with_a_change`, and `test_a_shard_that_was_cut_short_is_resumed_alone_or_with_the_others`, which guards what already worked.

**A tester of the fix (a model) found two more.** A shard with no vehicles cannot resume, and blocked the merge (empty-shard-blocks-the-merge-for-good); it is now left out of the comparison.
A shard that was first resumed without a ledger had no count, ever after (merge-passes-a-stale-shard-that-had-no-ledger); it now takes one from its vehicles' records. One whose vehicles are all new still has none.
The tests are `test_a_shard_without_vehicles_need_not_be_resumed` and `test_shards_of_a_fleet_that_ran_whole_resume_in_step`.

**A further tester** found merge-refuses-a-grown-fleet. A fleet that grew at a resume, and was then sharded, could have a shard of younger vehicles, which counted as behind.
Counting by the oldest vehicle fails in a shared folder, where its shard may or may not have gone first. So the fleet's `newcomers.txt` says how many parts each younger vehicle missed.
The test is `test_a_fleet_that_has_grown_merges_once_it_is_resumed_in_shards`.
