# failing-disk-slows-the-run-without-bound

**Found by** a stress test (a model that did not write the code).

**How it showed.** With `sync_fail` on one computer, 30 s of `six-nodes` wrote 11 GB, and that computer grew by 160 KB a second.

**Cause.** Every sync wrote the whole backlog before it failed, and nothing bounded the backlog.

**Fix.** After a failure, a sync tries 4 KiB first. If that works, the same sync saves the rest, so no accept comes later than before. A long backlog loses its older half once that has been accepted.

**Not built.** Dropping entries by age alone. If most disks were full, every computer would drop the same entries that were delivered and not yet accepted.

**Test.** `backlog_test.cpp`.
