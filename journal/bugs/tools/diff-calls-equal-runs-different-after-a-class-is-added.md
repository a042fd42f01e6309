# diff-calls-equal-runs-different-after-a-class-is-added

**Found by** a tester (a model), at 0ca75c54.

**How it showed.** A run with a surge, resumed with one more class and `--keep`, differed from its own replay.

**Cause.** A resume summed up the last volume's faults by their old class numbers, and the new names.

**Fix.** It reads them as of the new vehicle. `diff` also no longer heads the totals of a trimmed record as the whole run's.

**Cost.** None.

**Tests.** `test_a_class_that_is_added_at_a_resume_changes_no_digest` and `test_totals_of_trimmed_records_are_not_called_the_whole_runs`.
