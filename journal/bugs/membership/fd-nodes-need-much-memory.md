# fd-nodes-need-much-memory: long CAN FD streams took up to 300 bytes of memory for each of their bytes

**Found by** a tester, a model that did not write the code, in 0.8.0.

**How it showed.** With 2,000 streams of 256 bytes, a computer's process had 173 MB.

**Cause.** A joiner had room for one passing frame for each *byte* of the largest snapshot. On a classic bus that is eight for each of the snapshot's frames. An FD frame holds up to 63 bytes, so it was up to 63, each with eight times the room.

**Fix.** The invariant: each list is sized by the plan. The room stops at eight frames for each of a snapshot's, plus all that a full bus carries in 400 ms and in one reaction for each of those. That process has 38 MB.

**A first fix was wrong.** It kept only the eight. A tester (a model) then found a sensor that never rejoined, since 550 streams on one tick passed during each snapshot. The old room had hidden that the planner counts only the mean load. That sensor is back as soon as in 0.8.0, which with some plans is 244 ms, and so late.

**Cost.** None found. Vehicles whose snapshots have under about 5 kB gain nothing.

**Test.** `Fd.ASensorNeedsLessThanTwentyBytesForEachOfTheLongStreams`, and `test_an_fd_sensor_has_room_for_a_burst_that_passes_during_its_snapshot`.
