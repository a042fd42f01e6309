# resumed-fleet-shows-the-wrong-time

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** A resumed vehicle was held at 4.564 s, and the fleet's `status` said 0.500 s.

**Cause.** It showed the time since the part began.

**Fix.** Vehicle time is published too.

**Cost.** None.

**Test.** `test_a_resumed_fleet_shows_vehicle_time`.
