# full-disk-kills-a-computer-with-zero-sync-time

**Found by** a model tester. Its folder in `shared/bugs` has this name.

**How it showed.** With `disk_sync_ms = 0`, a full or failing disk ended its computer, and the verdict blamed a program that the vehicle did not have.

**Cause.** The journal began the next sync as soon as the last had failed. With no sync time that was a loop within one instant.

**Fix.** A sync that follows another begins at least 0.5 ms after that one began, whatever the reason for it. A gap after failures alone would have left [the leaver's loop](leave-hangs-a-computer-with-zero-sync-time.md).

**Cost.** A store that syncs in under 0.5 ms waits for the rest of that time between two syncs.

**Test.** `test_no_computer_spins_on_a_sync_that_takes_no_time`.
