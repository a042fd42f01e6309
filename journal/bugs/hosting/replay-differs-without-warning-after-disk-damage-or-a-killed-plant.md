# replay-differs-without-warning-after-disk-damage-or-a-killed-plant

**Found by** a tester (a model), at 0ca75c54.

**How it showed.** After a byte of a disk was flipped between two parts, or the plant was killed, `replay` gave another history and no warning.

**Cause.** Only what a fault can stand for was noted.

**Fix.** A run is also inexact once its plant is killed, or a disk lists less than it had surely synced (`verify/sure_syncs`).

**Limit.** Real damage is not told from injected damage, so it goes unnoticed on a disk that has had a `disk_corrupt`, `disk_full` or `sync_fail`.

**Cost.** None.

**Tests.** `test_a_disk_that_is_damaged_between_two_parts_makes_the_replay_inexact` and `test_a_plant_that_is_killed_from_outside_makes_the_replay_inexact`.
