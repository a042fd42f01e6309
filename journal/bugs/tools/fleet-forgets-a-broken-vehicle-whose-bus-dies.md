# fleet-forgets-a-broken-vehicle-whose-bus-dies

**Found by** a tester of the tools (a model), at b8ef1beb.

**How it showed.** A fleet named a broken vehicle, whose bus was then killed. It exited with 2, and its last lines and summary had no breach.

**Cause.** A vehicle without a summary counted only as missing.

**Fix.** What its progress had shown is kept: the fleet exits with 1, and names it, also under `failed_without_result` in its summary. A broken promise and a failed program count alike. **Cost.** None.

**Left.** `status` after the end, and `merge`, know only that it has no result. Neither passes it.
That was K78, and both now read the vehicle's record: `test_status_and_merge_name_the_failure_of_a_vehicle_whose_bus_died`.

**Test.** `test_a_breach_counts_although_the_vehicles_bus_is_then_killed`.
