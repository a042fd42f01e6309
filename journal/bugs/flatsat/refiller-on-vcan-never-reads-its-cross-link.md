# refiller-on-vcan-never-reads-its-cross-link

**Found by** `test_a_disk_is_refilled_over_udp_and_over_the_bus_while_that_is_down`, which failed in some runs. A model traced it.

**How it showed.** In 5 of 14 swaps of a disk, the bus carried 170 to 530 frames of the refill although the link was far ahead. The host's load plays no part.

**Cause.** A holder may begin to refill over the bus just before the new disk's first map comes. On vcan each echo is there at once, and the board read the link only when no event was waiting. So the holder never heard that map.

**Fix.** The board reads one datagram before each echo of its own. In 14 swaps the bus then carried at most 80 frames more than in the quietest.

**Test.** That test.
