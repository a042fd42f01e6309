# replay-misses-its-stop-after-a-killed-part

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** All that followed a kill was replayed 1 s too soon, so `--stop-at` missed.

**Cause.** A killed part is replayed as one that ends in good order, after which the power returns at once.

**Fix.** The journal has when each part's power returned, and which disks were empty then. The replay does likewise, which also cures the lead that a deleted disk was replayed as `kept`.

**Cost.** None.

**Test.** `test_a_replay_keeps_the_times_of_the_parts_after_a_kill` and `test_a_disk_that_was_deleted_between_two_parts_is_replayed_so`.
