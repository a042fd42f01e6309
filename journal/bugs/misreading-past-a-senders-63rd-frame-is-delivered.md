# misreading-past-a-senders-63rd-frame-is-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A sender had a burst of 70 urgent frames in one round, and most computers misread one of the last seven. It was delivered, with no second fault.

**Cause.** A veto has six bits for its number of frames, and covered only the first 63.

**Fix.** It covers all of them. From 48 on it gives their number modulo 16, and a reader takes the nearest to what it has heard from that sender, void frames included.

**Rejected.** Holding a sender's data at 63 frames would put a round into the burst, which the proofs do not count. Three more bits would have to come out of the hash.

**Cost.** A reader that has missed over eight of a sender's 48 or more frames in one round takes the wrong number. It may then give its log up without need, but delivers nothing wrong.

**Test.** `VetoSweep.ASenderVetoesAnyNumberOfFramesInARound`.
