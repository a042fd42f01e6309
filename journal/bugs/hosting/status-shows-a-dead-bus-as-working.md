# status-shows-a-dead-bus-as-working

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** A dead bus had the load of the other, and every node was `active` on it.

**Cause.** The load came from the joined channel, and bus b's counters from a controller that is not in use.

**Fix.** `sim/vitals` counts the frames that each cable carried, as the summary does, and follows the faults in force.

**Test.** `test_status_names_each_trouble_until_it_is_over`, in `tests/system/hosting/test_status.py`.
