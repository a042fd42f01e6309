# fleet-forgets-a-broken-vehicle-whose-bus-dies

**Found by** a tester of the tools (a model), at b8ef1beb.

**How it showed.** A fleet named a broken vehicle, whose bus was then killed. It exited with 2, and its last lines and summary had no breach.

**Cause.** A vehicle without a summary counted only as missing.

**Fix.** What its progress had shown is kept: the fleet exits with 1, and names it, also under `failed_without_result` in its summary. A broken promise and a failed program count alike. **Cost.** None.

**Left.** `status` after the end, and `merge`, know only that it has no result. Neither passes it.

**Test.** `test_a_breach_counts_although_the_vehicles_bus_is_then_killed`.
