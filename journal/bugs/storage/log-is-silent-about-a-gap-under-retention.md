# log-is-silent-about-a-gap-under-retention

**Found by** a tester, a model, as a lead.

**How it showed.** Under a retention limit, `log` printed a dead computer's old entries and then the others' recent ones, with no word of the gap.

**Cause.** It excused all that is missing below the limit, as it should, but said nothing.

**Fix.** It names such a gap, and still exits with 0.

**Cost.** None.

**Another lead, not shown.** `diff`'s digest knows nodes and streams by their numbers. We swapped two nodes in the vehicle file and crashed them in the opposite order, in what `--keep` dropped.
`diff` still found a difference in what was left. We changed nothing, and one trial does not rule it out.

**Test.** `test_log_names_the_gap_after_a_stale_disk_under_a_retention_limit`.
