# reset-loop-of-first-computer-blocks-founding

**Found by** a test of the core's order and membership (a model that did not write the code).

**How it showed.** While the first computer reset every 10 ms, the two healthy ones never founded an era.

**Cause.** It called at each start, and each call restarted the others' wait.

**Fix.** Computers that have just started call after all others. Nobody waits for a call whose caller has gone, and one that hears a call gives it its
time, even if it cannot follow it. The group is up in 68 ms.

**Test.** `test_a_first_computer_that_keeps_resetting_holds_up_no_founding`.
