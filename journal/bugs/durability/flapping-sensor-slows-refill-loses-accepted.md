# flapping-sensor-slows-refill-loses-accepted

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** With the disks replaced 3 s apart, a sensor that was cut off every 50 ms lost 2,865 accepted messages.

**Cause.** Two refill parts in a row passed for an idle bus, so each rejoin got its snapshot at once, ahead of the refill.

**Fix.** During the refill of a lost disk snapshots keep their fixed gap, unless the group has no computer to spare. Their time is made up as in
[K1](k1-disks-replaced-in-time-lose-accepted.md).

**Cost.** A node that drops out again during a refill waits up to 145 ms for its snapshot.

**Test.** `test_refill_pace.py`, the plans in which a sensor flaps.
