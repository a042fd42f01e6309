# check-after-kill-blames-retention

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** After a kill just as a segment was sealed, `check` called messages lost that retention had rightly dropped.

**Cause.** The span was counted back from the record's end, and the disks had gone on past that.

**Fix.** The reader tells the checker of each part of the record, and whether it is finished. A part that is cut short ran for up to 500 ms more, also if it was then resumed. For a run that is still going,
`check` takes the disks' limit before it reads the record.

**Cost.** After a kill, a span that is short by under 500 ms is not noticed.

**Test.** `Disks.MayBeHalfASecondAheadOfARecordThatIsCutShort`.
