# leave-hangs-a-computer-with-zero-sync-time

**Found by** a model tester. Its folder in `shared/bugs` has this name.

**How it showed.** With `disk_sync_ms = 0`, bus time stopped when a computer was asked to leave.

**Cause.** A leaver hurries its syncs until its entries are safe, which takes a frame on the bus. With no sync time, each sync led to the next within one instant.

**Fix.** The same least gap between syncs as for [a failing disk](full-disk-kills-a-computer-with-zero-sync-time.md).

**Test.** `test_no_computer_spins_on_a_sync_that_takes_no_time`.
