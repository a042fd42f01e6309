# pool-deletes-a-flight-whose-place-holds-another-record

**Found by** a tester, a model that did not write the code.

**How it showed.** An operator copied an earlier run, or what `pool fetch` had given in flight, to the vehicle's place in `--out`. The only copy of the real flight, on a shelf or in `pool/salvaged`, was then deleted, with status 0.

**Cause.** A vehicle counted as home if any `record.kr` was in its place.

**Fix.** The move home leaves a synced mark in the fleet's papers, and only that counts. A lost vehicle never has one, so its papers stay. The operator's copy is set aside when the flight comes.
Folders that 0.6.0 brought home have no mark, and are judged as before.

**Cost.** One more sync for each vehicle.

**Test.** `test_a_copy_in_a_vehicles_place_does_not_pass_for_its_large_flight`, `test_a_run_in_a_lost_vehicles_place_does_not_cost_it_its_salvaged_flight`.
