# aimed-campaign-passes-a-program-that-failed-its-rehearsal

**Found by** a model tester.

**How it showed.** With `--seed 1000`, or few minutes, a program that failed with no faults at all passed.

**Cause.** A failed rehearsal was reported only as the run of its family's first seed, which might not be wanted, or might come last.

**Fix.** It is the run of the family's first seed that the campaign has, and is counted before any other is flown.

**Cost.** That seed's run depends on where the campaign begins, if the rehearsal fails.

**Test.** `test_a_failed_rehearsal_fails_the_campaign`, in `tests/system/tools/test_seen_failures.py`.
