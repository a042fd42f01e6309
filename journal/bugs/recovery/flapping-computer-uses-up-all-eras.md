# flapping-computer-uses-up-all-eras

**Found by** a tester, a model that did not write the code.

**How it showed.** Beside a blank disk, a computer whose link flapped made the others use 35,000 era numbers a second. After four minutes no group could
ever start again.

**Cause.** Each failed call was replaced by a higher one, and each of those skipped 768 numbers again.

**Fix.** A computer skips once until it is next in an era, and again only if its doubt grows or a disk shows a higher era than it has heard of. Those faults
now use about 80 numbers a second.

**Left.** At that rate the numbers last for 29 hours in which no group forms. Waiting longer between calls would break Recovery's 200 ms.

**Test.** `test_a_computer_that_flaps_beside_a_blank_disk_uses_up_few_eras`.
