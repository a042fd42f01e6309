# flapping-computer-never-learns-its-outcomes

**Found by** a model tester. Its folder has this name.

**How it showed.** A computer of `six-nodes` lost its links for 2 ms in every 40. Its outcomes came ever later, new messages were refused after 9 s, and hundreds ended as `unknown`.

**Cause.** Each exclusion leaves a search of the log, and each return begins a refill. That refill's lists used up the budget for answers, so fewer searches ended than began.

**Fix.** A node that has been searching for 600 ms waits for a refill only while data does.

**Cost.** Those answers take the refill's time.

**Test.** `test_a_flapping_computers_outcomes_do_not_pile_up`.
