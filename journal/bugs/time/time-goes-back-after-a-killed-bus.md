# time-goes-back-after-a-killed-bus

**Found by** a tester of the clients (a model), at cb807c0b. The same tester suspected the reuse of lives.

**How it showed.** After `kill -9` of the bus and `--resume`, programs' `now` began up to 250 ms before times that were in accepted messages.
A node that had restarted in that time got the same `life` again, and with it the same entropy. Parts that were killed early all had one number.

**Cause.** A resume went on from the record's end, and a kill takes the record's tail but not the disks'.

**Fix.** The resume's power cycle lasts 1 s for each kill since the record last moved on. Lives are synced to the record before they begin.
Leaping only the battery clocks, as the find suggested, would have left a pulse line and the plant going back, and `now` apart from the record's `t`.

**Cost.** 1 s of recorded time, which takes no wall time. One sync of the record for each restart, in a new kind of chunk. A record that an
earlier release left killed has no such chunks, so its lost lives can still be numbered again.

**Tests.** `test_resumed_time.py`: `test_time_goes_on_past_all_that_a_killed_bus_lost` and `test_lives_that_a_killed_bus_lost_are_not_numbered_again`.
