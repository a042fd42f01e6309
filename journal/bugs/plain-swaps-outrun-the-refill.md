# plain-swaps-outrun-the-refill

**Found by** a tester, a model that did not write the code.

**Showed:** disks that were emptied in turn, as slowly as Durability asks, lost 109 to 690 accepted messages on four vehicles. One, of only urgent and prompt data at 60% load, lost none on 0.4.0.

**Cause, on that one:** a snapshot took over 60 ms, and the frames of that time overflowed the joiner's room. It asked again for up to 2 s, and the snapshots took over half of the refill's time.
The first guess, the gap between snapshots during a refill, was wrong: the trace showed them back to back.

**Fix:** a computer has four times the room. It now rejoins in time there, and also at 64.5% load (K60).

**Cost:** 33 bytes of a computer's memory for each byte of a snapshot, and 8,448 more. Other nodes are unchanged.

**Tests:** `test_a_vehicle_with_less_of_such_messages_refills_in_time`, `test_a_vehicle_of_only_urgent_and_prompt_messages_refills_in_time`.

**Still open:** the three vehicles at 125 and 500 kbit/s (`test_swaps_follow_each_other_quickly_on_a_slow_bus`). Their traces show two losses of time in each swap. The bus is up to 65% idle
from the crash of the computer that serves until its removal or restart. Then the snapshot, the rinse, and the pages and inventories that a newcomer asks for take nearly all spare time, for up to 120 ms at 125 kbit/s.
No fix was tried. Next: let another computer take over a silent refill before the removal, and keep copying during a census.
