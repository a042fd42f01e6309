# refill-part-is-fragile

**Found by** `CrcEscape.NoFrameOfAnyKindCanBeMisreadToDoHarm`, once a fix had moved its frames.

**How it showed.** Two flips turned the refill part `0FF958E8#4A14BD7F83EED73B` into `07BEAC7C#…`, which passes the CRC and has a stream's identifier.

**Cause.** Only data and vouches were searched with `can::fragile`. A part's bits were whatever its page and mask gave.

**Fix.** No frame of a snapshot, reply or refill is fragile. A bit of a part's length code chooses between two masks. It used to invert an extension that
was a greeting's, which the other mask now avoids too. Two forms are not enough, since about one part in 1,000 has neither. A short frame then changes the
parcel's masks. It and the head take the next serial number with which they are not fragile.

**Rejected.** A third and fourth form would take a bit of each part, and slow a refill by 1.2%. Giving up the parcel would lose one page in six. A receiver could
void any data frame that is fragile, but each search takes 2,860 instructions.

**Cost.** One more frame in about 1,000 parts, and a search or two for each part at its sender. The frames of a parcel have changed.

**Left.** The other control frames are not searched. Of 6 million with random payloads, on the identifiers of six-nodes and Kestrel-9, one had an escape to a stream's
identifier, and no count of that stream would have read it.

**Tests.** `Parcel.ComesWholeInFramesThatNoTwoFlipsCanChange` sends 3,000 parcels. The first test again expects no such frame.
