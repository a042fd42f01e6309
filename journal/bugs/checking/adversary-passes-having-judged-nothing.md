# adversary-passes-having-judged-nothing

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** `adversary` printed "0 us found" and passed a vehicle that misses every deadline without a fault.

**Cause.** The first view left out two of five computers for 21 ms, which both checkers took for "more than f computers out". The search dropped every such run, and an empty search passed.

**Fix.** Computers count as out only once some fault has been injected. A search that judged nothing exits with 2, and says why.

**Cost.** None: 28 of 1,500 campaign seeds fail before and after.

**Test.** `test_a_slow_start_without_faults_excuses_no_deadline` and `test_a_search_that_judged_nothing_does_not_pass`.
