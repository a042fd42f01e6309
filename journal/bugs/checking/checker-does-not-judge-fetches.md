# checker-does-not-judge-fetches

**Found by** the checker's author (a model), and listed as K18.

**How it showed.** A wrong or incomplete answer to a fetch passed.

**Cause.** The record had nothing of fetches.

**Fix.** A node reports the sums of what it was given, as a computer does of what it drops, and the ranges that a final replay passed over (`node/fetch_report`).
The checker has only one sum for each span of old entries, so it keeps up to 4,096 smaller fetches until it reads the disks (`verify/fetched_spans`).

**Considered.** A line of history for each fetched entry would make a record grow by the whole log at each rejoin.

**Still open.** Whether `fetch_latest` gave the latest, whether a fetch ends, and all fetches on a flatsat.
What disks dropped after a record broke off cannot be compared: the entries are gone, and so are their sums. The verdict said so only if the record had no drop at all, and now always does.

**Cost.** Two more kinds in the record, which 0.6.0 cannot read.

**Tests.** `test_the_checker_judges_what_was_fetched`, `Fetches.*` and `test_drops_past_the_records_end_are_called_not_judged_although_earlier_ones_were`. `test_a_wrong_entry_that_was_dropped_after_the_record_broke_off_is_found` is expected to fail.
