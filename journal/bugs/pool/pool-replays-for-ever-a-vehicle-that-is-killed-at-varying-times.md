# pool-replays-for-ever-a-vehicle-that-is-killed-at-varying-times

**Found by** a tester, a model that did not write the code.

**How it showed.** A vehicle that was killed at 8 s and at 2 s in turn was replayed without end.

**Cause.** Getting 5 s less far counted as progress too.

**Fix.** Only a flight that gets 5 s further than the first of the series begins a new one. A flight also reports its last instant when it ends, so a kill there has its true time.

**Cost.** None.

**Test.** `test_pool_workers.py`: `test_a_vehicle_that_is_killed_at_varying_times_is_lost_in_the_end`.
