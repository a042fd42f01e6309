# fd-nodes-need-much-memory: long CAN FD streams took up to 300 bytes of memory for each of their bytes

**Found by** a tester, a model that did not write the code, in 0.8.0.

**How it showed.** With 2,000 streams of 256 bytes, a computer's process had 173 MB.

**Cause.** A joiner had room for one passing frame for each *byte* of the largest snapshot. On a classic bus that is eight for each of the snapshot's frames. An FD frame holds up to 63 bytes, so it was up to 63, each with eight times the room.

**Fix.** The invariant: each list is sized by the plan. The planner counts eight for each frame of a snapshot on any bus. That process has 35 MB. A full bus still gets [more room](../recovery/a-snapshot-outlasts-its-joiners-room.md).

**Cost.** None found: 200 random CAN FD runs are identical.

**Test.** `Fd.ASensorNeedsLessThanTwentyBytesForEachOfTheLongStreams`.
