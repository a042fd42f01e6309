# replay-stands-still-while-another-node-polls-fetch-latest

**Found by** a model tester.

**How it showed.** After a power cycle one node replayed the old era, and another called `fetch_latest` every 20 ms. A computer rebooted once. The replay then sent no ask for as long as the other node polled.

**Cause.** A survey that is part of the way through needs a new round of answers once a computer has come or gone, and ignores pages until it has asked. But it took the other node's ask for its own, which renewed its timeout.

**Fix.** The invariant is that *only progress renews a timeout*. One test, `Survey::takes_answers`, now decides whether a page is read, whether another's ask counts, and whether to begin afresh.

**Cost.** None is known.

**Test.** `test_a_replay_goes_on_after_a_reboot_although_another_node_keeps_surveying`.
