# k11-majority-misreads-wrong-bytes

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** K11. Flips that pass the CRC alike at a majority of the computers had bytes delivered that nobody submitted.

**Cause.** Vouches prove that computers read alike, and not that the sender wrote it. A message had no check but CAN's 15 bits.

**No fix is certain.** Flips can turn the frames of one message into those of another at every receiver. Those then see what a correct sender of the
other gives them, and must deliver it on time. A veto comes too late: the sender needs 20 us to answer the first vouch, and the second starts in 3. A
seal from the sender is one more frame that can be misread. So redundancy only makes it rarer.

**Partly fixed.** Up to four bytes that a message leaves free in its frames now hold a hash, if the vehicle then needs under 60% of the channel. A
frame that fails it is void.

| message | of such misreadings, delivered |
| --- | --- |
| 0 to 4 bytes, or a long one with four free | 1 in 2^47 |
| 5, 6 and 7 bytes | 1 in 2^39, 2^31 and 2^23 |
| a multiple of 8 bytes, or any on a fuller vehicle | 1 in 2^15, as before |

**Cost.** Of 300 generated vehicles with loads of 5 to 45%, 214 got checks. They need 2 points more of the channel at the median, and 15 at most. Four
of the 201 that were proved for one omission and one crash no longer are. Six-nodes and Kestrel-9 are unchanged.

**Rejected.** The spare values of a short frame's tail give under four bits. A second frame for each 8-byte message takes Kestrel-9 past the whole bus
(four more bytes are 110.6%), and on a light vehicle puts each stream's bytes into every snapshot.

**Tests.** `Misread.AMajoritysBytesAreVoidWhereThePlanHasRoomForACheck`. What is left is the expected failure
`Misread.AMajoritysBytesAreStillDelivered...`. `Misread.ASender...` no longer requires a wrong delivery, and checks the reason `corrupted` again.

**A wrong first rule.** Room was judged by the average load alone. Three light vehicles of `test_load`, whose streams are all released at once, then missed deadlines without a fault
(65 ms of 50). Room is now also judged within each deadline.

## Two more checks

**The count.** A reader knows which count to expect, so the sender turns it by a hash of the bytes. That costs no bits. Of misreadings that pass the CRC, nine of Kestrel-9's
streams let through one in 40 or 48, 58 one in 256, 39 one in 8 and two one in 4. We had rejected those bits as too few.

**Wide frames.** On a light vehicle a message with under two free bytes takes a 29-bit identifier, whose extension is a check of 1 in 13,652. 59 of 300 generated vehicles have such streams.

**Cost.** About 21 bit times a wide frame. Of those 300, the same 209 are proved for one omission and one crash.

**Wrong first rules.** Wide frames up to 60% of the channel left refills too little time, and accepted messages were lost in `test_swaps_follow_each_other_quickly_on_a_slow_bus`. Up to 45%
they still filled the slots of 48 nodes, and halved some cells of the table in docs/proving.md. Room is now judged with the slots, and the table is as it was.

**Left then.** The original check now passes, but only since its one misreading fails the count. Of its 200 shortest misreadings 5 are delivered, the least with six flips.
`Misread.AMajoritysBytesAreStillDelivered...` aim past the count, and stay expected failures.

**Tests.** `Data.FewFramesWithOtherBytesAreRead`, `Misread.NoTripleThatPassesTheCrcIsDeliveredOnKestrel9`, `Misread.AMajoritysBytesAreVoidWhereThePlanHasRoomForAWideFrame`.

## The veto

We were wrong that a veto comes too late. [The sender's veto](../../sender-veto.md) closes both expected failures.

## What is left

**With any number of flips, no design can work.** Take a run without faults in which a sender submits x, and another in which it submits y. Timeliness makes the readers deliver x in the first.
In the second, let flips give the readers each bit of the first run, and the sender each bit that it expects. The readers cannot tell the two apart, so they deliver x, which nobody submitted. No stated limit excludes that run.

**With one misread frame and a sender that stops, none can on Kestrel-9.** If a message can be delivered after one frame of its sender's, misread that frame as x and crash the sender.
The readers hear just what they would if it had sent x. So either every message takes two frames, or each waits for its sender's next frame.
Two frames add 6,000 × 47 bits a second, or 28% of the bus, to 65% of data and 11% of votes: 104%. And the next frame of a sensor that sends once in 100 ms would hold up every 2 ms message behind it, since the order is total.
A design that ordered such a message only at its second frame would miss that message's own deadline, wherever that is shorter than the period.

**With a reader that misses the objection, a design exists, and was not adopted.** That reader hears a whole round and then an idle bus, as it does without faults. So every round would need a frame after it, or a second round.
On Kestrel-9 a second round is 11% of a bus that is 82% full, and 0.4 ms of each attitude message. It would remove only cuts that begin within a round, about 0.3 ms, and leave the sender's faults within a beat, 2.5 ms.
The expected failures are `VetoSweep.AMisreadingIsStillDeliveredIfItsSenderStopsAtOnce` and `VetoSweep.AMisreadingIsStillDeliveredByAReaderThatMissesTheObjection`.

## A reader that misses the objection: four designs, built

The paragraph above is true of three computers. With four or more, the objection goes before the last vouch, so a reader that misses it sees a gap *inside* the round.
We cut one misreader off from the objection's start, on about 110 misreadings of Kestrel-9 and 145 of `six-nodes` for each length. The table has the share that was delivered.

| design | Kestrel-9, cuts of 60 to 270 µs | of 0.3 to 4 ms | `six-nodes`, any cut | cost |
| --- | --- | --- | --- | --- |
| None | 37% | 12% | 86% | |
| Every round is treated as disputed, and so is followed by a frame. | 0 | 8% | 15% | Load rises from 79% to 81%, and on `six-nodes` from 73% to 78%. The adversary makes attitude take 2.41 ms within Kestrel-9's proof, for 1.41. |
| A round with a gap or an error as long as an objection is disputed. | 0 | 0 | 69% | Nothing without faults. But a lost vouch looks the same, and the adversary makes attitude take 3.26 ms within the proof. |
| The objection enters the log and is sent twice, so that the last vouch is loaded again and covers it. | 18% | 12% | 86% | 47 bits in each dispute. A reader's own vouch still completes its round. |
| **A computer that is cut off in a round takes it for disputed.** | 37% | **0** | 77% | A second round after such a cut. |

The first two break the 2 ms deadline under the faults that Kestrel-9 is proved for, even with every node awake (`--eager`). A leaner form of the second would only wait for one veto, but that wait is 345 µs, and the proof has 247 to spare.
The third halves a window of a quarter of a millisecond, does nothing for three computers, and lengthens disputes that already cost Kestrel-9 deadlines after brief cuts. `experiments/veto` has those three.

The last is in the product. Long cuts were delivered only by a computer, which came back and added its own vouch to two that had since been vetoed. Three unacknowledged attempts tell it of the cut, and no run within a proof has those.
Taking one attempt as enough left 18% of the short cuts, but one flipped bit can cause that. Of 1,500 campaign seeds from 71000000, the same 19 fail with this and the complete veto after a failed frame, with 710 restarts for 711.

**Test.** `VetoSweep.AComputerThatIsCutOffForAWholeDisputeDeliversNothing`. Three computers, and cuts under 300 bit times, stay open.
