# fleet-status-calls-a-stopped-vehicle-ok

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** A vehicle without a quorum, or without buses, had a view, a leader and `ok`.

**Cause.** `ok` meant only that no promise was broken. The view was whatever a surviving computer last knew.

**Fix.** A group must show itself by a connected majority and by frames that get through. `ok` needs an empty list of troubles, which also covers a frozen or lagging bus process.

**Test.** `test_a_fleet_calls_only_the_sound_vehicle_ok`, in `tests/system/hosting/test_status.py`.
