# pool-drops-a-failure-before-a-death

**Found by** a tester, a model that did not write the code.

**How it showed.** A pooled fleet printed `PROGRAM FAILED`, that vehicle's machine died, its replay passed, and the fleet exited with 0.

**Cause.** The owner showed a failure at once, but wrote it in the deed only 2 s later, in case the machine's own shutdown had caused it.

**Fix.** The order is now the other way round: a failure goes into the deed at once, and is shown only then. Any command that shows it first saves it in the fleet's folder, and
no pass counts after that. A shutdown is told apart by its signal, for a plant as it was for a node, and no longer by waiting.

**Test.** `test_pool_fleets.py`: `test_a_failure_that_was_shown_stands_although_its_machine_dies_at_once`.
