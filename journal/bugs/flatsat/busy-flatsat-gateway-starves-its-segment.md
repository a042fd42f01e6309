# busy-flatsat-gateway-starves-its-segment

**Found by** CI, where `test_status_shows_when_the_next_disk_may_be_replaced` failed now and then. It has no folder in shared/bugs.

**How it showed.** `command-lost`. The command was in fact written, 7.0 ms after its delivery, and the checker allowed 6.5.

**Cause.** There were two.

- `LinuxBoard` served a segment only when the main bus had no frame and no timer was due. And a gateway writes from a timer, which waited for the main bus too. In that run it was sending a snapshot, and so always had an echo to read. With a program whose timer is always due, it wrote no command at all.
- The guest has one processor, and other processes held it for 5 ms. A node records only stalls of a beat or more, but the checker holds a gateway to `reaction_us`.

**Fix.** A segment's frame waits only for what came before it, and so does a timer, unless the node has stalled. My first fix left the timer out, and the test failed again. After a pause its wait begins again, so a removed gateway still finds that out first. A gateway records each stall over `reaction_us` on its segments, and the checker stops its clock for just that long. A stall that begins as the node sleeps counts from the frame that should have woken it.

**Considered.** To record those stalls as pauses of the node would have excused deadlines for 160 ms after each.

**Cost.** A line for each such stall and segment.

**Test.** `test_busy_gateways.py`. Each of its tests fails without the fix.
