# one-mailbox-delays-the-veto-and-wrong-bytes-are-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** With `tx_mailboxes = 1`, 8 of 100 misreadings were delivered.

**Cause.** Readers waited only for an objection to their own log, and another could outrank it. A mailbox that is in use is also loaded a frame and a reaction late, which the wait left out. With slow software that happens with any number of mailboxes.

**Fix.** Any objection makes every node wait, and both waits allow for a mailbox that is in use.

**Cost.** With one mailbox or slow software, each delivery is up to a reaction and two frames later.

**Test.** `VetoSweep.NoLoneMisreadingIsDelivered`.
