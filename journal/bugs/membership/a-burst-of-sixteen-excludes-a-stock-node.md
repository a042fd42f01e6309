# a-burst-of-sixteen-excludes-a-stock-node

**Found by** a model tester.

**How it showed.** On stock adapters, about one burst of exactly 16 frames in ten cost a correct node its membership.

**Cause.** The frames after 16 errors are void. A sender did not count an error in its acknowledgement slot, which looks like a cut, though the others did. So it took frames that they did not.

**Fix.** The invariant: every node counts a shared burst alike. One or two unacknowledged attempts in a row now count. A longer run is still a cut or an outage.

**Cost.** A cut of one or two attempts, right beside 14 or 15 shared errors, is now miscounted instead.

**Test.** `test_bursts_of_sixteen_frames_exclude_no_stock_node`.
