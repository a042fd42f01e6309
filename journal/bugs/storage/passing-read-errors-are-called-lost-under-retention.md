# passing-read-errors-are-called-lost-under-retention

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Every read of every disk failed for two seconds, and no byte was harmed. With a retention limit the verdict was that 3,567 accepted messages were lost.

**Cause.** It was a false alarm. The record of such a run shows that all three disks read every one of those entries back before they dropped it.
A disk told the record when it found that it held less, but not when it could read again. So the checker still took the entries to be on no disk when the limit passed them.
The tester's guess was that the read-back had failed. It had not in that run, but it could in two ways:

- A segment was sealed during the errors, before any read had met them. The disk then dropped what it could not read back.
- A segment was sealed just after them, before the older segments had been tried again.

That last delay also held up every `accept` until the disk was next listed, which can take 4 s.

**Fix.** A disk gives an inventory whenever it holds more or less. It raises its limit only if its last byte can be read, and tries its unread segments again first.
It also tries them at the first sync that works after a read error.

**Cost.** One read of a byte for each sealed segment. A disk may keep one segment longer.

**What is still reported.** Entries that no disk can read when the limit passes them, while newer ones can be read, are `lost`. Nothing tells that from lasting damage.
The few messages that were delivered just before the errors began miss their time for an `accept`, since no disk can show them.

**Tests.** `test_read_errors_that_pass_are_no_loss_under_a_retention_limit`, `PassingErrors.NothingIsDroppedThatWasNotReadBack` and `PassingErrors.AllIsBackWithTheFirstSyncThatWorks`. Each fails without the fix.
