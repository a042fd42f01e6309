# scrub-never-returns-to-most-segments: the scrub went round a few segments only

**Found by** a test of the disks and durability (a model that did not write the code), at 59ef98c9.

**How it showed.** Of 45 flipped segments, 18 were not refilled in the time of three rounds.

**Cause.** The turn was a count modulo the number of segments. Both grew at steady rates, so the remainder stayed in a window.

**Fix.** The scrub remembers the last segment that it checked, and takes the next.

**Cost.** None.

**Test.** `Scrub.ComesBackToEverySegmentOfALogThatKeepsGrowing`.
