# kept-disk-counts-as-blank-after-a-late-first-join

**Found by** a tester (a model).

**How it showed.** A computer missed the very first founding, and rebooted with its disk kept within 2 ms of joining, as another died. The two that were left never founded an era.

**Cause.** A commissioned disk is known by having a stamp and no entries. A joiner wrote entries before it had a vote, and so before it recorded an era. The disk then looked blank.

**Fix.** A computer whose disk is not blank records at least era 1 before it writes an entry. It costs one sync in a disk's life.

**Test.** `test_a_disk_is_not_blank_after_a_reboot_at_its_late_first_join`.
