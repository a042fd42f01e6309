# campaign-does-not-shrink-a-vehicle-that-has-a-state

**Found by** a model tester.

**How it showed.** A vehicle with a state kept all its 25 nodes and 36 streams.

**Cause.** The shrinker could not renumber a state's streams and replicas, and so skipped the step.

**Fix.** It tries to remove each state, and then whatever the rest do not need. A vehicle with segments is still kept whole, as the manual now says.

**Cost.** None.

**Test.** `test_a_vehicle_that_has_a_state_is_shrunk`, in `tests/system/tools/test_seen_failures.py`.
