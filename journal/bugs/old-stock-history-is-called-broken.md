# old-stock-history-is-called-broken (open): a bare history has no version

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** `check --history` failed a history that 0.6.0 exported from a stock vehicle, and passes. The same run's record passes.

**Cause.** Bus-offs are estimated only for parts older than 0.7.0, and a bare history has no parts.

**Fix.** None: it is open. Estimating for every history without a `driven_off` line was not tried, since it would also excuse real breaches in today's histories. An exported history needs to say its version.

**Cost.** None.

**Test.** `test_a_stock_history_of_an_earlier_release_still_passes`.
