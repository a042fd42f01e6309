# one-failed-read-of-a-label-disowns-a-sound-disk

**Found by** a tester (a model), at 0ca75c54.

**How it showed.** After one EIO at a start on an old disk, the computer's own segment was another run's for good.

**Cause.** A label that could not be read counted as none. So its list was not cut, and new blocks went to places where it had others.

**Fix.** It is tried four times, as other reads are. If it is still unread, the write fails.

**Cost.** None.

**Tests.** `ReopenedDisk.NoBlockIsWrittenWhileItsLabelCannotBeRead`.
