# pool-campaign-passes-a-program-that-crashed

**Found by** a tester, a model that did not write the code.

**How it showed.** `campaign --pool` passed although a program had died of SIGSEGV once.

**Cause.** On a pool, any `program/signal` was run again, in case a shutdown had sent it. Signals from outside have since been told apart, so that group held only the program's own.

**Fix.** Such a run counts at once.

**Cost.** None.

**Test.** `test_a_campaign_counts_a_crash_that_does_not_repeat`.
