# leave-from-on-excluded-is-called-a-breach

**Found by** a tester of the clients (a model), at 48a7129e.

**How it showed.** A program answered `on_excluded` with `leave()`. The history had the `leave` first, so the checker saw a leaver that was excluded before its outcomes.

**Cause.** Every fault went before all nodes' lines of its nanosecond, and a `leave` is recorded as a fault.

**Fix.** A node tells how many of its lines came before the `leave`, and the record keeps that order.

**Cost.** None.

**Test.** `test_a_leave_from_on_excluded_follows_it_in_the_history`.
