# pool-fleet-passes-a-crash-that-is-reported-late

**Found by** a tester, a model that did not write the code.

**How it showed.** A program crashed once, and its wrapper ended 2 s later. The pool replayed the vehicle, and it passed.

**Cause.** A node that vanished was taken for killed if no failure followed within a second.

**Fix.** That second starts only once the launcher has said how the program ended.

**Cost.** A vehicle makes no checkpoint while such a wrapper lingers.

**Test.** `test_a_fleet_counts_a_crash_that_a_wrapper_passes_on_late`.
