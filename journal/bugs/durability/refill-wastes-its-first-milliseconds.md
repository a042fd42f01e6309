# A refill wastes its first milliseconds

**Found by** a model, in traces of the plans that lose at the promised pace.

**How it showed.** Accepted messages were lost inside the stated limits by both `slow-start` inputs, on 6 of 240 seeds, by plan 63526, and by plans with a rare cut or power cycle.

**Cause.** There were thirteen, each of a few frames or of one misplaced range. [The journal](../../starts-of-a-refill.md) has them with their numbers. Four were outright faults: a new reader lost about one first chunk in sixteen, a mend's page went twice, a blank disk denied a whole era, and a list outlived its disk at a computer that had missed the notice.

**Fix.** The invariant is that *while last copies pass, no frame goes that tells the holder nothing new*, and that a table counts on no copy of which the disk has not told, or not in this life.

**Still open.** About one plan in 400 [still loses](../../starts-of-a-refill.md#what-is-still-lost).

**Tests.** `test_a_short_refill_loses_nothing_inside_the_limits`, `test_swaps_at_the_promised_pace_need_no_agreement_on_who_lacks_what`, the inputs `old-disk-misses-its-last-chunks` and `half-filled-disks-send-first`, `Chunks.ComeWholeToANewReader…`, `Mending.SendsNoPageAgain…`, `ReportsAcrossEras.TellWhereAGapEnds…` and `Table.PutsFirstWhatIsOnlyPresumedOfAnOldDisk`.
