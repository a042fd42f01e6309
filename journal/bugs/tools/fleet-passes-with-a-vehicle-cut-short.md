# fleet-passes-with-a-vehicle-cut-short

**Found by** a follow-up of leads in the tools (a model that did not write the code).

**How fleet-passes-with-a-vehicle-cut-short showed.** A fleet gave status 0, and `finished`, for a vehicle that SIGTERM had stopped.

**Cause.** Status 130 counted as a result.

**Fix.** Such a vehicle is `cut_short`, and missing from the fleet. So is one that never started, which an interrupted fleet had left out of its JUnit file.

**Cost.** None.

**Test.** `test_a_fleet_with_a_vehicle_that_was_cut_short_is_incomplete`, in `tests/system/tools/test_unfinished_fleets.py`.
