# flatsat-has-no-status-to-wait-for-between-disks

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/flatsat-has-no-status-to-wait-for-between-disks`.

**How it showed.** `kestrel status` said that nothing ran in a flatsat's folder, so nobody could tell when to replace the next disk.

**Cause.** Only the simulator's bus answered it.

**Fix.** Each node publishes its view and its count of missing copies in its `state`, and `status` gives the worst of those. It is at least 1 while any computer is out, dead or silent.

**Cost.** None.

**Test.** `test_status_shows_when_the_next_disk_may_be_replaced`.
