# socketcand-drops-frames-on-healthy-bus: a busy bus was called broken

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** On `same-tick`, over half of a burst of 500 frames was dropped with "the bus is not working".

**Cause.** A long wait for arbitration counted as a fault, and separate waits added up.

**Fix.** A bus is judged every 20,000 bit times by all its attempts: it works if most got through, and the gateway's own did not all fail. Frames expire only after 100,000 bit times with no such stretch. If none of the gateway's gets through for 1,000,000, the reason given is "the bus is too busy".

**Cost.** On a full bus a frame can go out a second late, where it used to be dropped.

**Test.** `foreign_node_test.cpp`: `WaitsForRoomOnABusyBus` and `DoesNotCallAFullBusBroken`; `test_socketcand.py`: `test_a_burst_on_a_nearly_full_bus_arrives_whole`.
