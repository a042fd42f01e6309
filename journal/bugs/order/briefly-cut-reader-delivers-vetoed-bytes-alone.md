# briefly-cut-reader-delivers-vetoed-bytes-alone

**Found by** a tester of the fixes to the veto (a model).

**How it showed.** Three computers misread one frame. One was then off both buses for the 0.23 ms of the veto, and was the only node to deliver the wrong bytes. The others rejoined from its log.

**Cause.** It had heard the objection and a majority, and took the silence after them for the lack of a veto (`Veto::dispute_ends_at`).

A carry made the same mistake. A majority's vouches spoke for a frame even against its sender's own list, on the ground that a veto would have been heard.

**Fix.** We first wrote a sweep, which cuts one misreader off at any instant of a dispute, on any vehicle.

| change | misreadings delivered |
| --- | --- |
| None | 312 of 869 |
| After an objection, a silence with room for a veto needs a second round of vouches. | 990 of 3,432, nearly all by a carry |
| A carrier doubts confirmed frames too, until they are delivered or a majority still has them. | 196 of 3,432 |
| Nothing outvotes a sender that answers, and a vetoed computer says so in its stand. | 7 of 3,432 |
| A carry waits for the answers, and is taken back if one raises a doubt. Four of the seven were a slip of ours, at a joiner. | 0 of 8,161 |
| The savings below, on 800 fresh vehicles. | 4 of 6,762 |
| Only a vouch that matches shows that its computer has kept the log. One of those savings had counted any. | 2 of those 4 |

**The last two.** In those, the returning reader destroys a later frame of the sender's. The sender then cannot tell how many of its frames were kept, and sends no complete veto.
It now counts that frame in a complete veto, as if it had gone. A reader that has kept it then matches, and one that has not lacks one frame of one stream, which the two sums already allow for. So no field was added.
Sending the frame again first cannot work: data ranks below the vetoes, and readers take it as a sign that none is waiting. A sender that is unsure of two different frames still sends no complete veto.
The cost is up to two more vetoes from a node that returns from a cut with a frame on offer. The test is `VetoSweep.ASenderWhoseNextFrameFailsStillVetoesInFull`.

**Cost.** As first built, 15 more of 7,000 campaign runs failed, by their deadlines. These savings left none of them: releases fill the vetoes' time, every computer answers a request for a second round, a timer that ends in the middle of a frame waits for that frame,
a muster is no silence, and vouches that were sent after a silence count as its second round.
With software that takes over 47 bit times to react, a second round is still common, and can make an urgent message late: 2.4 to 3.2 ms, for 2.3, in `swaps-new-disk-keeps-losing-its-links`.
Those campaigns have 2,817 restarts, for 2,816. A carry waits 0.3 ms longer for a dead sender. The model `all` counts the second round, which adds 0.9 ms to its bounds. An objection or a release now wakes every node.

**Rejected.** A second round after every objection would also cover a cut of both cables whose far side stays busy. It adds 0.4 ms to each return from a cut, and our first form showed what that costs.

**Tests.** `VetoSweep.NoMisreadingIsDeliveredByAReaderThatMissesTheVeto` and `VetoSweep.NoCutOfAReaderInADisputeGetsAMisreadingDelivered`. [K11](k11-majority-misreads-wrong-bytes.md#what-is-left) has what is left.
