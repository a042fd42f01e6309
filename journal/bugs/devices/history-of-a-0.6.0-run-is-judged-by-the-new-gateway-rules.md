# history-of-a-0.6.0-run-is-judged-by-the-new-gateway-rules

**Found by** a tester (a model that did not write the code), at 33d7a677, in the new [claims](../../gateway-claims.md).

**How it showed.** A run of 0.6.0 failed `check --history` if this release had printed the history.

**Cause.** Every view got `gateways_stay`.

**Fix.** Those that 0.6.0 recorded do not.

**Cost.** None.

**Test.** `test_the_printed_history_of_a_return_under_0_6_0_passes`, on a record that 0.6.0 made.
