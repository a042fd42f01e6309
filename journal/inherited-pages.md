# What a reopened log may believe

**Problem.** With `fsync` made to fail on reopening, 16 of 8,882 accepted messages had one synced copy, not two. It was found by noting every real
write and sync beside the accepts, which is now `tests/system/durability/test_real_syncs.py`.

The first idea was to remember that failure. That misses the larger kind: the *last* life's sync fails, the kernel calls the pages clean, the
process dies, and the new life's `fsync` succeeds with nothing to write. No return value shows that.

| option | verdict |
| --- | --- |
| Drop the cached pages and read the disk | `POSIX_FADV_DONTNEED` may keep them. |
| Cut off what cannot be proved | It cannot be told from what was confirmed as saved. |
| Write the intact blocks again, and sync | Taken. It writes the very bytes that were indexed, about 2 MiB at most unless a backlog was written at once. |

That is enough only if nothing older than the last two segments is ever owed, so no segment is sealed while a failed debt stands. An era read from
such a disk may not be on it either, so a computer whose first sync fails counts as blank.

**Growing files by 64 KiB** was reviewed with it. Bytes that were synced are never zeros followed by a stale mark, so no mix of old and new pages
hides them, and a test tries each mix. A file of an earlier release has no mark and opens whole. A mark could be mistaken only in a closed file of a
multiple of 64 KiB, whose last message ends in its own offset and `KLOG END`.
