# check-passes-wrong-log-under-retention

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** With a retention limit, disks of another seed passed as "Durability held".

**Cause.** The checker keeps one digest for 4,096 positions, which says nothing if the log lacks any of them. That is so in the block with the retention limit. It was also so, for entries
that were not accepted, in the last block of every era.

**Fix.** A block keeps a hash for each position until the disks must hold all of it or none: once a later position of its era is accepted and, under retention, it is 2^19 positions older than the span.

**Cost.** 64 kB for each era, and under retention 8 MB and 16 bytes for each position of the span.

**Test.** `Disks.ThatHoldOnlyPartOfABlockAreStillCompared` and `Disks.AreComparedInTheBlockInWhichAnEraEnds`.
