# one-bus-off-crashes-every-computer

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/one-bus-off-crashes-every-computer`.

**How it showed.** After one bus-off of 3 ms, every computer's process ended with an exception.

**Cause.** It was the simulator's. A guardian drops a failed urgent frame, and frees it at the next new load. The mailbox kept its old load time, so the wire started the frame in the past.

**Fix.** Such a frame starts no earlier than the load that frees it, and the guardian judges a load at its true time.

**Cost.** None.

**Test.** `PerishingTest.AFrameThatALoadFreesDoesNotStartBeforeThatLoad`.
