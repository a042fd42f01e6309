# campaign-forgets-a-check-before-a-kill

**Found by** the pool's developer, a model, on a tester's lead.

**How it showed.** A program failed a check once, and was then killed from outside. The campaign ran the seed again, and passed.

**Cause.** Any disturbed try was thrown away whole.

**Fix.** A try counts if a check had failed before its first disturbance. A pooled vehicle's failure is likewise saved before later news can end its flight; no test hits that 50 ms.

**Cost.** None.

**Test.** `test_a_campaign_keeps_a_check_that_failed_before_a_kill`.
