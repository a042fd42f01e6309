# long-mend-beats-a-calm-figure (open)

**Found by** `bench/analysis_soundness.py` with its full effort, on generated vehicle 3.

**How it shows.** One computer restarts, a bus dies, and a frame is lost every 10 ms. A bulk stream takes 27.9 ms. Its calm figure is 27.8, of which 1.1 is for the late flag. Its proved bound, 32.7 ms, holds, and its deadline is 200.

**Cause,** from the trace. The other two disks had not carried the frontier past the returning computer's hole in time, so it mended the hole with pressing pages, for 27 ms. `SlowerStreams` counts one page for each failure.
A mend can be all the entries that are not yet safe. Why the frontier was so slow there was not traced. The analysis of 0.5.0's earlier builds gives the same figures.

**Not yet tried.** Counting those entries. The proof's many failures may be all that hides the gap, so a proved bound of patient data may be open to it on a vehicle of few nodes. No search has shown that.

**Test.** `test_a_restarted_computers_mend_beats_no_calm_figure`, expected to fail.
