# pool-passes-a-vehicle-whose-injections-were-deleted

**Found by** a tester, a model, as a lead from reading [an earlier fix](pool-passes-a-vehicle-whose-record-lost-a-volume.md).

**How it showed.** A flight's `injections.jsonl` was deleted or cut short on its worker. The vehicle passed, and its folder came home without what `replay` needs.

**Cause.** The worker read only the record through before it shelved the folder.

**Fix.** It also asks that the file has this part of the run, with every fault that the bus has seen injected. Otherwise the flight counts as damaged, and is replayed.

**A second lead.** If the replay was too large to come home at once, the damaged flight stayed on its shelf for good. The fleet had reserved every flight of that vehicle, and `pool fetch` cleared only the one that it brought.
It now gives up the reservation once that one is home and verified, and each worker keeps reading the reservations.

**Cost.** A worker asks the servers once a second for each job that has a folder on its shelf.

**Test.** `test_a_vehicle_whose_worker_loses_its_injections_is_replayed`, `test_a_damaged_flight_stays_on_the_shelf_just_until_its_large_replay_is_fetched`.
