# resume-erases-a-breach

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** A run of TOTCAN that broke Agreement was resumed without faults, and then held every promise.

**Cause.** What is judged as a run ends was judged only for its last part. A resume begins with a power cycle, which excused every open message and missing delivery before it.

**Fix.** Those checks run at the end of each part, also for a history that is checked beside its run. **Cost.** None.

The first fix raised a false alarm on histories, which put the resume ahead of the last instant's outcomes. A tester of it (a model) found that: history-of-resumed-run-lacks-outcomes,
`test_outcomes_in_the_last_instant_of_a_part_count`.

**Left.** A history without its run's folder does not show how its parts ended.

**Tests.** `test_resumed_verdicts.py`: `test_a_resume_does_not_excuse_what_its_last_part_left_undelivered` and `…_a_missing_outcome`.
