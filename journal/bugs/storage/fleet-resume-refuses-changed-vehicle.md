# fleet-resume-refuses-changed-vehicle

**Found by** a test of the operator's tools (a model that did not write the code).

**How fleet-resume-refuses-changed-vehicle showed.** `fleet --resume` refused changes that `run --resume` carries over, after erasing the verdicts.

**Cause.** The file was matched against the fleet's folder, which has no record.

**Fix.** Each vehicle's job is built against its own record, for all of them before any starts.

**Cost.** None.

**Test.** `test_a_fleet_carries_a_changed_vehicle_over`, in `tests/system/storage/test_stored_data.py`.
