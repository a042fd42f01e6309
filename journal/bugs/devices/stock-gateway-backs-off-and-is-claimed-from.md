# stock-gateway-backs-off-and-is-claimed-from

**Found by** a sweep of babbles, with the judge of `experiments/gateway_sweep.py`.

**How it showed.** On stock adapters, with computers as gateways, one babble of any node doubled up to 13 readings of a class that is not the most urgent.

**Cause.** A node whose frame has had a long wait holds its data back for up to a fifth of its deadline. The bus was idle meanwhile, so the standby took the active gateway to have no reading, and claimed the segment.
I first suspected a refill's budget that a stalled standby had missed. A trace showed that nothing in the core's own part was holding the data.

**Fix.** A node that has passed on a reading pauses for one beat at most. To make the standby wait out the longest pause would have slowed every claim by a fifth of a deadline.

**Cost.** Gateways give way less on a crowded stock bus, as nodes with bursts already do not.

**Test.** `test_a_gateway_on_a_stock_adapter_is_not_claimed_from_after_a_jam`.
