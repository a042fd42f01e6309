# check-calls-a-live-backup-lost-under-retention

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** `check` called 11,866 messages lost, which disks that were 6 s newer than the record had rightly dropped.

**Cause.** The retention time was counted back from the record's end.

**Fix.** For an unfinished record it is counted from the latest date on the disks, if that is later.

**Cost.** Dates are whole seconds, so after a kill the last judgement may allow up to half a second more. Drops that the record has are judged as before.

**Test.** `test_what_newer_disks_have_dropped_is_not_called_lost`.
