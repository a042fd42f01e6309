# old-stock-history-is-called-broken: a bare history has no version

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** `check --history` failed a history that 0.6.0 exported from a stock vehicle, and passes. The same run's record passes.

**Cause.** Bus-offs are estimated only for parts older than 0.7.0, and a bare history has no parts.

**Fix.** Today's `omission` lines of a stock vehicle say `bus_offs_recorded`, and bus-offs are estimated up to the last one that does not. Estimating for every history without a `driven_off` line would also have excused real breaches in today's.
In the same way, a resume's `power_cycle` line says how the part before it ended (K36).

**Cost.** A few more fields. `test_a_history_shows_how_its_parts_ended` covers the second half.

**Test.** `test_a_stock_history_of_an_earlier_release_still_passes`.
