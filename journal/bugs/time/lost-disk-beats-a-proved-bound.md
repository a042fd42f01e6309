# lost-disk-beats-a-proved-bound

**Found by** a model that did not write the analysis, which replaced disks in every generated vehicle that had bounds for `all`.

**How it showed.** Bulk data was `ok` at 146 ms, and took 268 within the bound. A vehicle at 3.7% load took 185 ms of its 100.

**Cause.** The refill of a lost disk presses ahead of the most patient data, since Durability comes first. `analyze` named that among the faults that it left out, but the model `all` does not leave it out.

**Fix.** Under `all`, a stream that ranks below a pressing refill has no bound, unless f = 0. Its former figure is its `if_calm_us`.

**Cost.** No vehicle with such a class, of 100,000 bit times or 150 ms, is proved for `all`. `crashes` is as it was. No bound can be derived instead: a refill presses for as long as it is behind,
which grows with the log.

**Test.** `test_a_bound_holds_beside_lost_disks_and_says_that_it_leaves_scarce_stretches_out`. `test_the_analysis_counts_every_frame…` compared such bounds with each other, and now compares the calm figures.
