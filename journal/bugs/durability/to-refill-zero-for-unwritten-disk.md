# to-refill-zero-for-unwritten-disk

**Found by** a test of the disks and durability (a model that did not write the code).

**How it showed.** `to_refill` was 0 while the new disk was full and held nothing. Replacing the others then lost 338 accepted
messages.

**Cause.** Entries in a computer's memory counted as held.

**Fix.** It also counts what a failing disk has not synced, and what any disk has not synced since the census before. It is at
least 1 while a disk says that it fails.

**Test.** `test_shortfall.py`: `test_what_a_new_disk_cannot_write_is_still_to_refill` and
`test_a_disk_that_begins_to_fail_shows_before_the_next_count`.
