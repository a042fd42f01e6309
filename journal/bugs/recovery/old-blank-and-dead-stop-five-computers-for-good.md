# old-blank-and-dead-stop-five-computers-for-good

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Five computers never restarted the group with one dead, one blank disk, and one old disk from an earlier block of eras.

**Cause.** A refill showed the old disk's computer the newest era, so it thought that it had kept up, and never recorded that block. It then said for ever that its disk lagged, and the next block could not open.

**Fix.** It goes by what it has recorded.

**Test.** `old-blank-and-dead-stop-five-computers-for-good` in the corpus.
