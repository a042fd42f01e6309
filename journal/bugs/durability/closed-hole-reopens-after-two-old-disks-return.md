# closed-hole-reopens-after-two-old-disks-return

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Two shelved disks came back in turn with entries in a hole that all had closed. Once the others had been replaced, a final replay had two more entries than before.

**Cause.** A server took the end of what it held for the start of the hole. The first disk to return so told the second of only the part beyond those entries, and the second served them to each new disk.

**Fix.** The server looks up where the closed range begins.

**What is left, by reasoning only.** A list calls both "held" and "closed by all" `synced`. So a disk that has entries in such a hole, and lacks no other part of it, asks for nothing, and learns of the closing only from a survey.

**Test.** `Refill.AServerWithEntriesInsideAClosedHoleTellsOfTheWholeHole`.
