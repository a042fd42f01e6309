# campaign-forgets-a-crash-before-another-nodes-kill

**Found by** a tester, a model that did not write the code.

**How it showed.** A program crashed once, another was killed from outside later, and the campaign's next try passed.

**Cause.** Our fix kept only failed checks.

**Fix.** Any failure of a program before the first disturbance counts.

**Cost.** A program that turns a shutdown's SIGTERM into an error can fail its seed, if the worker outlives it.

**Test.** `test_a_campaign_keeps_a_crash_that_came_before_another_nodes_kill`.
