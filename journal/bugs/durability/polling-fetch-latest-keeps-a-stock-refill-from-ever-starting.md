# polling-fetch-latest-keeps-a-stock-refill-from-ever-starting

**Found by** a model tester.

**How it showed.** On stock adapters a disk was replaced in a power cycle, and a sensor called `fetch_latest` 1 ms after each answer. In 10 of 24 seeds no chunk had been sent after 5 s.

**Cause.** Each holder took another for the server, and waited for 46 ms of idle bus before it stepped in. Every page from that computer set the count back to 0, and each `fetch_latest` makes all computers send one.

**Fix.** The invariant is that *only progress renews a timeout*. An application's page now only interrupts the count: the time from its head to its last frame is left out. The refill's own lists still restart it.

**Cost.** None is known. Runs without fetches send the same frames as before.

**Test.** `test_a_refill_starts_although_a_node_polls_without_rest`.
