# flatsat-calls-its-own-emptied-disk-another-runs: a segment came before the mark

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** A computer lost its disk, was killed within 50 ms, and then refused its own disk.

**Cause.** The log wrote a segment at once, and the mark was looked at only every 50 ms. An unmarked disk passes for one of 0.6.0.

**Fix.** A blank disk is marked before any write. A deletion between that look and the write itself is still mended only within 50 ms.

**Cost.** One more `stat` for each write and sync on a flatsat.

**Test.** `test_an_emptied_disk_is_marked_before_its_first_segment`.
