# old-disks-entry-replaces-a-last-message

**Found by** a tester (a model) at 03a5c694, in two forms.

**How it showed.** A setting was accepted, and a second reached one disk only. That disk was taken out, all closed the second's place, and it came back. If the limit had passed the hole, every disk dropped the first setting for the second. If not, new disks never got the first. `fetch_latest` was wrong and final in both.

**Cause.** A stream's last message was its highest position on the disk, accepted or not. Closings below the limit were not passed on, and the Heir copied whatever was highest.

**Fix.** An entry in a closed hole is never a last message, and hides none. A disk keeps each stream's last message below its limit until a later one is safe, and asks again for whatever it has there that it does not know to be safe. See [covered ranges](../../covered-ranges.md).
The checker no longer takes an entry that all have closed, or that was on no disk when the limit passed it, for a later message.

**Cost.** A manifest on the disk.

**Tests.** `Cover.AnEntryInAClosedHoleIsNoLastMessageAndHidesNone`, `LastMessagesBench.AreNotReplacedByAnOldDisksEntryInAHoleThatTheLimitHasPassed` and `LastMessage.IsNotReplacedByAnEntryThatNoDiskHadWhenTheLimitPassedIt`.
