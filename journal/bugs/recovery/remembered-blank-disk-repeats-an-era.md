# remembered-blank-disk-repeats-an-era

**Found by** a tester of the fix of old-blank-and-missing-hide-a-skipped-era, a model that did not write the code.

**How it showed.** One of five disks had been new long before. Positions went back at a later restart with an old, a new and a late disk.

**Cause.** A computer remembered for its whole life that another had been blank. So a founding without that one skipped although nothing was in doubt, on only
three disks. Or it took the missing computer for a blank one that was present, and skipped too few.

**Fix.** The flags are forgotten with each era, and a blank computer that is not heard counts as missing too. It costs nothing.

**Test.** `test_a_disk_that_was_blank_long_ago_causes_no_skip_that_can_be_hidden`.
