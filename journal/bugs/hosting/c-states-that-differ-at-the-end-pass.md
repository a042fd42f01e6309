# c-states-that-differ-at-the-end-pass

**Found by** a tester (a model), at f356a0b0.

**How it showed.** Two C programs gave different totals to `kestrel_check_state` after their loops, and the run exited with 0.

**Cause.** Once the run had ended the call only returned `KESTREL_ENDED`. The fix for [a late check](c-check-that-fails-at-the-end-passes.md) had missed its sibling.

**Fix.** The library keeps such states, and sends them on a new connection as the program exits. The bus is waiting for that exit anyway, and compares them like any others.

**What was not done.** A comment in the header was tried first, and is no fix. Failing every late call would have broken programs that poll their last events, as the manual tells them to.

**Cost.** A program that gives late states makes one connection for each 40. One that was started by hand may find the bus gone, and [then fails](late-states-that-cannot-be-sent-pass.md).

**Test.** `test_a_c_programs_last_states_are_compared`, on each transport.
