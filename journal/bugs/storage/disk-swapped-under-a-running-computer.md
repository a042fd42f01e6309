# disk-swapped-under-a-running-computer

**Found by** the model that fixed [used-disk-swapped-in-mid-run](used-disk-swapped-in-mid-run.md), by leaving the crash out of that check.

**How disk-swapped-under-a-running-computer showed.** Another run's disk was moved in under a running computer. `status` said 0 and 0, a final replay had 299 wrong messages, and two
further swaps lost 1,897 accepted ones.

**Cause.** Files are read by name, so that a deleted one is noticed. The next scrub took the new ones for its own.

**Fix.** `PinnedDisk` notes the folder and its mark at the start. Once the mark differs, or another folder with segments is in its place, every read and write fails
until the computer restarts. Unmarked files that are copied into the same folder still pass.

**Cost.** Two `stat` calls for each access: about 7% more processor time on 20 s of Kestrel-9 in one process (three runs each). A disk that is moved to new storage under a
running computer fails until a restart.

**Test.** `test_a_running_computer_does_not_use_a_disk_that_is_put_in_its_place`.
