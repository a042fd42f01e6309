# unplugged-segment-adapter-ends-the-computer

**Found by** a tester (a model that did not write the code), at 54b18277. Its input is `shared/bugs/unplugged-segment-adapter-ends-the-computer`.

**How it showed.** `ip link del` of a segment's interface ended its gateways with status 2.

**Cause.** `Socket` threw on `ENODEV` and `ENXIO`.

**Fix.** They count as a link that is down, and the socket binds to a new interface of that name if that is fit. So do the main bus and `run --segment`.

**Cost.** A node whose main adapter is unplugged waits, and no longer exits.

**Test.** `test_a_gateway_carries_on_after_bus_offs_and_an_unplugged_adapter`.
