# one-burst-excludes-a-stock-node

**Found by** `campaign --stock`, seeds 626200251, 626201209 and 626210524. A model traced them.

**How it showed.** Membership promises that a burst of 50 frames removes nobody. With no other fault, one excluded a node at 4 of 25 instants with adapters of 4 ms, and at 1 of 25 with those of 1 ms. Only bursts of over 70 frames were known to.

**Cause.** Sixteen failed attempts make an adapter error-passive. Its error flag then lasts longer than the others', so it misses a frame that follows the burst's last error at once, and its log differs.
`OnStockAdapter::share_burst` means each member to bear eight attempts. But the next member's frame comes a reaction later, in which short frames fail many times, and no life-sign outranks urgent data.
It also shares no burst that follows another within a `hush`. That drove a computer bus-off in seed 626201209.
In seed 626200627 two bursts that met drove two computers bus-off, while two more were away. The logs forked, and the group restarted.

**Fix.** No sharing can help once a reaction outlasts 16 attempts, which is about 0.8 ms at 1 Mbit/s. So the missed frames are made harmless instead. After 16 errors in a row, `bus/aftermath.hpp` keeps every frame out of the log until the bus has been idle.
All nodes must agree on where that ends, which took four tries. These are failed runs of `campaign --stock --seed 903000000 --seeds 1000`:

| rule | failed |
| --- | --- |
| none | 6 |
| A gap ends it, and an unacknowledged attempt resets the count. | 16. A passive sender's attempts look unacknowledged. |
| Such attempts only go uncounted. | 6, of which 2 are new. A frame could come just as the gap was long enough for some nodes. |
| A knock ends it. | 8, of which 4 are new. A node that missed the knock ignored the bus for good. |
| A gap ends it, and nodes hand over nothing near its end. | 4, and none is new. |

The stock probe of `VetoProbe` then had wrong bytes delivered, in three ways:

- Those frames were errors to the whole stack, which hid vetoes. Now only the log ignores them, and a veto or an objection does not wait for the gap.
- A sender took its void frame for one that others might have, which weakens its veto.
- In an outage only the senders count errors, so the logs forked. A bus-off or a knock now ends the count.

The probe now passes. With its first seed at 101, 201, 301, 401 and 501 it finds five deliveries, as it did before the change. The same 1,000 runs now have 6 failures with the rule and 6 without: it cures the lone burst, which a campaign seldom draws.

**Partly open.** Two bursts in a row can still drive computers bus-off.

**Test.** `stock-burst-excludes-a-computer` in `tests/cured_bugs`, which failed at 14 of 200 instants, and `test_one_burst_of_50_frames_costs_no_slow_adapter_its_membership`.
