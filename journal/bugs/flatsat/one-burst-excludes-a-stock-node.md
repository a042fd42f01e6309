# one-burst-excludes-a-stock-node (open)

**Found by** `campaign --stock`, seeds 626200251, 626201209 and 626210524. A model traced them.

**How it showed.** Membership promises that a burst of 50 frames removes nobody. With no other fault, one excluded a node at 4 of 25 instants with adapters of 4 ms, and at 1 of 25 with those of 1 ms. Only bursts of over 70 frames were known to.

**Cause.** Sixteen failed attempts make an adapter error-passive. Its error flag then lasts longer than the others', so it misses a frame that follows the burst's last error at once, and its log differs.
`OnStockAdapter::share_burst` means each member to bear eight attempts. But the next member's frame comes a reaction later, in which short frames fail many times, and no life-sign outranks urgent data.
It also shares no burst that follows another within a `hush`. That drove a computer bus-off in seed 626201209.
In seed 626200627 two bursts that met drove two computers bus-off, while two more were away. The logs forked, and the group restarted.

**Cure to try.** Count the turns from the burst's first error less a reaction's worth of attempts, and offer a frame that outranks urgent data. No sharing can help once a reaction outlasts 16 attempts, which is about 0.8 ms at 1 Mbit/s.

**Test.** `test_one_burst_of_50_frames_costs_no_slow_adapter_its_membership`.
