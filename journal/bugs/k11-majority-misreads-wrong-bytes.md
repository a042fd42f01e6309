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

We were wrong that a veto comes too late. [The sender's veto](../sender-veto.md) closes both expected failures.
