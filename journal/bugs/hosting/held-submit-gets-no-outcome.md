# held-submit-gets-no-outcome

**Found by** a tester of the clients (a model), at b8ef1beb.

**How it showed.** On a quiet bus of 125 kbit/s, a program with `reacts` false answered a message 39 ms before the run's end. The answer got no outcome.

**Cause.** Such a submit waits for the node's next wake, outside the stack. The run's drain asked only the stack whether all was settled, and ended before that wake.

**Fix.** A node with any request that waits, be it a submit, a fetch or a leave, is not settled. **Cost.** Such a run drains for up to one sleep longer.

**Test.** `test_a_submit_that_still_waits_for_a_wake_as_the_run_ends_gets_its_outcome`.
