# follow-ends-at-once-while-a-resume-starts

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** `history --follow` printed only the earlier parts of a run that was being resumed, and exited with 0.

**Cause.** It waited only for a record, and the earlier one was there.

**Fix.** It waits until the bus is under way, or the lineage has changed. A run answers from the moment that it has locked a used folder.

**Cost.** Following a finished run begins 2 s later.

**Test.** `test_follow_waits_for_the_run_that_is_starting_in_a_used_folder`.
