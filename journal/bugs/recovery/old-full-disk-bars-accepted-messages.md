# An old disk that is full bars accepted messages (open)

**Found by** a model tester of [ending an era](../../ending-an-era.md). It is a regression of f5a6dbcd.

**How it showed.** Messages were accepted on a and b. b rebooted on an old disk that was full for 205 ms. After a power cycle a was 600 ms late, and b and c closed 57 accepted entries. A swap of a's disk then lost them.

**Cause.** `Archivist::is_marked` lets a computer whose disk fails join without its mark, so the old mark still makes it a witness.

**To try.** Keep it out until its mark is synced, which costs availability. Or let the others record that it joined unmarked. Neither is tested.

**Test.** `test_an_old_disk_that_is_full_bars…`.
