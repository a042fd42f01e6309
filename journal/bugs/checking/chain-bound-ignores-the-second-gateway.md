# chain-bound-ignores-the-second-gateway

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/chain-bound-ignores-the-second-gateway`.

**How it showed.** `analyze` proved 135 ms for a chain that took 586 ms after a gateway's crash.

**Cause.** It took only the first gateway's bound for a device's reading.

**Fix.** It takes the larger of the two, and has no bound if either has none.

**Cost.** Some chains are no longer proved.

**Test.** `test_a_chains_bound_covers_the_second_gateway`.
