# link-says-0-packets-dropped-after-losing-thousands

**Found by** a model tester.

**How it showed.** A link was stopped for 30 s of vehicle time, and lost 24,000 messages. Ended with Ctrl-C, or after its run had given it up, it printed "0 packets dropped".

**Cause.** The bus told its count of drops only in its last note, and the link took a broken connection for a run's end.

**Fix.** The invariant is that *a loss is told as soon as anything can be told*. The bus sends the count whenever the channel has room again, ahead of the waiting telemetry. A link that never hears the last note says that the rest is missing.
Counting the jumps in each stream's numbers needs no new note, but misses a stream that sends nothing later.

**Cost.** None is known.

**Test.** `test_an_interrupted_link_counts_what_it_has_lost` and `test_a_link_that_its_run_has_given_up_says_so`.
