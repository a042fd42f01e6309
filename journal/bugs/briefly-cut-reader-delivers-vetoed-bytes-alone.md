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

**Cost.** As first built, 15 more of 7,000 campaign runs failed, by their deadlines. Four changes left two: every computer answers a request for that round, a timer that ends in the middle of a frame waits for that frame,
a muster is no silence, and vouches that were sent after a silence count as its second round. Both are Kestrel-9's, with two computers failed, at 2.1 ms.
Restarts are unchanged, at 2,816 in those runs. A carry waits 0.3 ms longer for a dead sender. The model `all` counts the second round. An objection now wakes every node.

**Rejected.** A second round after every objection would also cover a cut of both cables whose far side stays busy. It adds 0.4 ms to each return from a cut, and our first form showed what that costs.

**Tests.** `VetoSweep.NoMisreadingIsDeliveredByAReaderThatMissesTheVeto` and `VetoSweep.NoCutOfAReaderInADisputeGetsAMisreadingDelivered`. [K11](k11-majority-misreads-wrong-bytes.md#what-is-left) has what is left.
