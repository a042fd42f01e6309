# unreadable-disks-are-lost-for-good

**Found by** the author (a model) of lasting breaches, and listed as K17.

**How it showed.** If the disks gave read errors as a run ended, every later `check` and resume failed too.

**Cause.** All that the last scan found was stored in the record.

**Fix.** What a scan with read errors finds against Durability fails that verdict only. The next one reads the disks again.

**Cost.** A true loss beside an unreadable disk is not stored either, until a scan reads them all. Disks that are absent, and give no error, still count as lost.

**Test.** `test_disks_that_cannot_be_read_as_a_run_ends_are_not_called_lost_for_good`.
