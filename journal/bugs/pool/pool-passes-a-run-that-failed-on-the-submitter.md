# pool-passes-a-run-that-failed-on-the-submitter

**Found by** a model tester.

**How it showed.** It was found by reading. A run that passed on the pool and failed on the submitter was only `NOT COMPARED`, if a new rehearsal failed there too.

**Cause.** The excuses for not comparing came before the test for a failure, and a second flight's failure counted as a run that does not repeat.

**Fix.** Any flight that fails only on the submitter is a difference, whatever else is in doubt.

**Cost.** None.

**Test.** `Comparison.ARunThatFailsOnlyOnTheSubmitterNeverPasses`, in `tests/pool/comparison_test.cpp`.
