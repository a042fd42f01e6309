# positions-go-back-after-two-failing-disks

**Found by** a test of the disks (a model that did not write the code).

**How it showed.** Two of three disks could not be synced at one start. At the next they were a majority, and positions went back.

**Cause.** Such a disk passed for blank. A blank disk backs an era without recording it, and still counted as knowing it.

**Fix.** A disk that can be read is not blank, so it records the call or is seen to fail. One that cannot be read still looks blank, so a blank disk
is synced once before it backs anything, and is asked again whether it is blank.

A third way was found by reading: a failing disk backed a call, and stayed a backer when an earlier sync then succeeded. Backing is now worked out
afresh each time.

**Cost.** With fewer than a majority of the disks working, no era is founded.

**Test.** `test_positions_rise_although_two_disks_failed_throughout_one_start`. `QuietSync.NothingThatIsFoundCounts...` had required the mistake.
