# flatsat-node-stays-mute-after-bus-off

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/flatsat-node-stays-mute-after-bus-off`.

**How it showed.** After a bus-off of 10 ms, a node sent nothing more and stayed out of the group.

**Cause.** Linux tells of the restart before it gives the interface its queue back. A frame that is written in between is dropped though `write` succeeds, and the node waited for its echo for good.

**Fix.** `Socket` takes no frame from a bus-off or a lost link until the kernel calls the interface running. It also reports any frame as flushed that has no echo though the kernel's queue is empty and the bus has been idle, or on the main bus after half a rejoin time.

A plain short timeout would not do. Linux does not show whether the adapter still has a frame, so one that only waits for a busy bus would be written again.

**Cost.** None measured.

**Test.** `test_a_gateway_carries_on_after_bus_offs_and_an_unplugged_adapter`.
