# gateway-never-writes-again-after-segment-bus-off

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/gateway-never-writes-again-after-segment-bus-off`.

**How it showed.** After one bus-off of its segment's adapter, a gateway wrote no command again.

**Cause.** That of [the mute node](flatsat-node-stays-mute-after-bus-off.md).

**Fix.** The same. A command is also kept until its echo, so one that the kernel flushes is written again until its timeout. The gateway records that its interface takes nothing, so the checker does not blame it.

**Cost.** A command that the kernel sends in spite of a bus-off may reach a device twice, as after an error in its last bits.

**Test.** `test_a_gateway_carries_on_after_bus_offs_and_an_unplugged_adapter`.
