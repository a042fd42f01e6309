# pool-passes-a-vehicle-whose-record-lost-a-volume

**Found by** a tester, a model that did not write the code.

**How it showed.** A worker lost an older volume of a flying vehicle's record. The fleet passed, and `check` called the folder that came home damaged.

**Cause.** The folder's hashes are taken at the landing, so they vouch only for its journey.

**Fix.** The worker reads the record through when it shelves it. A damaged flight stays on the shelf, and the vehicle is replayed. If it cannot be, or the record is damaged again, the vehicle is lost and `pool fetch` brings the first flight.

**Cost.** One more reading of each record.

**Test.** `test_a_vehicle_whose_worker_loses_a_volume_of_its_record_is_replayed`.
