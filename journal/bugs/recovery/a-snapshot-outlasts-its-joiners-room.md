# a-snapshot-outlasts-its-joiners-room

**Found by** a model tester.

**How it showed.** On a bus that was 93% full, a sensor that rebooted threw 312 snapshots away in 40 s, and never rejoined.

**Cause.** A joiner keeps the frames that pass during its snapshot. Its room depended only on the snapshot's size, and not on how little of the bus that gets.

**Fix.** The invariant: each list is sized by the plan. The planner works out what goes before a joiner, with the most rounds. The joiner has room for a snapshot that gets half of the rest, up to 400 ms of frames.
That sensor is back after 136 ms.

**Cost.** Up to 43 KB of a sensor's memory on such a classic bus. No vehicle in `vehicles/` needs more than it had.

**Test.** `test_a_sensor_has_room_for_what_passes_during_a_slow_snapshot`.
