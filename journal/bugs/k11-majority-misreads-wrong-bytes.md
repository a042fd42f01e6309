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

**Designed, and not built.** On a light vehicle an 8-byte message's short form could take a 29-bit identifier. No frame of such a stream uses the 13,652 extensions from 0x3C000 to 0x3F553. With three
salts that is a check of 1 in 4,550, for about 21 bit times a frame. Long forms would still have none, and six-nodes (73% of the channel) and Kestrel-9 (84%) have no room.
