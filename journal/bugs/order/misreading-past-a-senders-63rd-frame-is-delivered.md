# misreading-past-a-senders-63rd-frame-is-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A sender had a burst of 70 urgent frames in one round, and most computers misread one of the last seven. It was delivered, with no second fault.

**Cause.** A veto has six bits for its number of frames, and covered only the first 63.

**Fix.** It covers all of them. From 48 on it gives their number modulo 16, and its seal holds the rest, which a reader finds by trial.

**Wrong first form.** A reader took the number that was nearest to what it had heard. A tester (a model) broke that both ways within ten minutes: nine missed frames restarted the group
(brief-split-in-a-long-burst-restarts-the-group), and eight void repeats got wrong bytes delivered (repeats-in-a-long-round-hide-a-misreading).

**Rejected.** Holding a sender's data at 63 frames would put a round into the burst, which the proofs do not count. Three more bits would have to come out of the hash.

**Cost.** A veto of 48 frames or more has 30 chances to fit a log that it is not for, where any other has one in 65,536.

**Tests.** `VetoSweep.ASenderVetoesAnyNumberOfFramesInARound`, `VetoSweep.RepeatsInALongRoundHideNoMisreading` and `test_a_split_in_a_long_burst_restarts_nothing`.
