# one-computers-limit-empties-all-disks

**Found by** a tester (a model) at 03a5c694, on a flatsat.

**How it showed.** One computer had a vehicle file with `disk_retention_s`, and joined a group that had none. After a disk swap, 164 of 230 accepted messages were on no disk.

**Cause.** Limits spread from disk to disk, and the retention time was not in the plan's fingerprint.

**Fix.** Computers that would drop different things have different plans. A segment's `command_timeout_ms` was missing too, and now counts. A state's `patience_ms` is each replica's own choice, and does not.

**Cost.** Vehicles with either setting get a new fingerprint, and so other frames. No record or disk stores it.

**Test.** `test_the_retention_time_is_part_of_the_plan`.
