# written-commands-are-told-as-uncertain-without-a-fault

**Found by** a tester (a model that did not write the code), in 0.8.0.

**How it showed.** With set points every 10 ms, a slow reading on the segment and bulk data on the main buses, 28 of 198 fates were `uncertain`. The summary counted them all as written.

**Cause.** The sender's room for open commands left out the delivery of a report, which in a slow class takes seconds. The checker went by the reports.

**Fix.** A sender has room for every command that can await its fate while the reports keep their deadline (`Vehicle::untold_commands`).
The checker follows that room and the sender's exclusions, so the summary counts what the sender was told. A room that overflows without a fault is a breach.

**Cost.** A sender's arena grows if the reports' class is slower than about 30 ms: 16 bytes for each command of three such deadlines.

**Test.** `test_set_points_are_written_though_their_reports_wait_behind_bulk_data` and `test_the_summary_counts_the_fates_that_an_excluded_sender_was_told`.
