# capture-of-stock-adapters-passes-missed-deadlines

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/capture-of-stock-adapters-passes-missed-deadlines`.

**How it showed.** `check --capture` judged no deadline of a vehicle with 1 ms adapters.

**Cause.** 5,000 bit times without a vouch counted as a sign of a fault, and such a vehicle's beat is longer.

**Fix.** With stock adapters it is two of their beats and a spare computer's turn.

**Cost.** None.

**Test.** `test_a_capture_of_stock_adapters_shows_missed_deadlines`.
