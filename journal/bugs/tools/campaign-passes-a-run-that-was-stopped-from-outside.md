# campaign-passes-a-run-that-was-stopped-from-outside

**Found by** a tester of the operator's tools (a model), at 54b18277.

**How it showed.** A program that always fails at 3.5 s passed a campaign if it, or its bus, was signalled before that.

**Cause.** Only the pool ran a disturbed run again, and after the last try it passed there too.

**Fix.** Every campaign runs it again, and one that is disturbed each time fails as `simulator/untried`.

**Cost.** None.

**Test.** `test_a_campaign_runs_again_what_was_killed_from_outside`.
