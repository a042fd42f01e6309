# newest-segment-is-never-scrubbed: damage in the tail was never found

**Found by** a test of the disks and durability (a model that did not write the code), at 59ef98c9.

**How it showed.** One block was flipped on two disks, 8 s apart, and the third disk replaced. `status` stayed at 0, and 8 accepted messages
were lost.

**Cause.** The scrub took only sealed segments, and a quiet vehicle seals none for hours. It also ran only after a sync that had worked, so
never on a full disk, or on a slow one with nothing to write.

**Fix.** The tail takes its turn. Failed syncs count too. A computer also checks the tail and one more segment before it lists its disk, at
most once a second, so each census shows what is there now.

**Cost.** Up to 2 MiB read on each computer every 4 s.

**Test.** `Scrub.FindsDamageInTheNewestSegment`, `Scrub.GoesOnWhileTheDiskIsFull`; `test_a_flipped_byte_in_the_newest_segment_is_refilled`.

**Left.** The scrub reads through the host's page cache, so it sees rot under a cached page only once that is evicted.
