# closed-hole-reopens-with-three-computers-and-one-old-disk

**Found by** a model tester, who followed a lead. Its folder has this name.

**How it showed.** A replay was final with no entries while one disk was on a shelf. After that disk had come back and the other two had been replaced, the same replay was final with 244.

**Cause.** A list calls entries and closed holes alike "synced", so that it stays short. The returning disk had entries where the others had the hole, and so seemed to lack nothing. No page told it of the closing.

**Fix.** Each list also counts the positions that all have closed. If two lists call the same positions synced and their counts differ, the computers survey the ended eras, from which each records the others' closings.
`to_refill` is not 0 until the counts agree.

**A first fix failed.** It compared the counts only in a round that found nothing else amiss, which never comes beside a full disk. A second model tester showed that, as `closed-hole-still-reopens-beside-a-full-disk`.
The first test had also missed its aim, and failed with or without the fix.

**Cost.** A list is up to six bytes longer once the group has restarted.

**Test.** `test_an_old_disk_that_lacks_nothing_learns_that_its_entries_place_is_closed`.
