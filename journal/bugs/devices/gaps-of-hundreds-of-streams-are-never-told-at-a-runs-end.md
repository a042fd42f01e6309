# gaps-of-hundreds-of-streams-are-never-told-at-a-runs-end

**Found by** a tester (a model that did not write the code), in 0.8.0.

**How it showed.** 400 streams lost readings shortly before a run's end, and 714 frames were in no gap.

**Cause.** Each gap took a report, and about 390 go in a second.

**Fix.** When single reports would take over two intervals, one report of the new kind `gaps` tells of six neighbouring streams. At 1 Mbit/s the 750 ms of a run's end then hold about 1,700 streams, and on stock adapters about 440.

**Cost.** Such a report has no room for sums, so the other gateway takes its counts off its own. That is short if each was also deaf to frames that only the other heard.

**Test.** `test_the_gaps_of_hundreds_of_streams_are_told_before_a_run_ends`.
