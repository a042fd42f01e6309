# refill-does-not-recount-after-a-brief-absence

**Found by** a tester, a model that did not write the code. The fix for plain-swaps-outrun-the-refill caused it.

**Showed:** two computers paused for 50 ms during a refill, and three more swaps then lost the 257 accepted messages that they had missed.

**Cause:** the census after a view was put off, on the belief that newer entries always have more copies than those being copied. That holds only if all who leave are swapped.

**Fix:** each computer notes which disks have been present since the census. If those, or the holders of any other need, are fewer than the holders of what is being copied, it counts again at once.

**Cost:** a census when two different computers have been away. One that flaps alone causes none. Two more of 3,000 campaign seeds miss a slow deadline.

**Test:** `test_what_two_computers_miss_during_a_refill_goes_first`.
