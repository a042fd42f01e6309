# flatsat-check-fails-after-a-disk-is-replaced: the count of lives went with the disk

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** After a computer got an empty folder, `check` called Agreement and Membership broken.

**Cause.** Missing lives were found only by the node's own state file, so a crash at time 0 was invented.

**Fix.** If a view names a node before its first recorded life, the time until that life is `unrecorded`.

**Cost.** Less is judged in that stretch. It is the whole run if a member's folder was never gathered, and `check` says so.

**Test.** `test_a_history_that_went_with_a_disk_blames_nobody`.
