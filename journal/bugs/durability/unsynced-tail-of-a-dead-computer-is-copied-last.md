# unsynced-tail-of-a-dead-computer-is-copied-last

**Found by** an outside check (a model that did not write the code).

**How it showed.** One of three computers died, and later the other two disks were replaced 73 ms apart. Eleven accepted messages were lost, although the scarce ones needed only 39 ms.

**Cause.** The others took the dead computer to hold everything before its removal, at position 284. It had synced only up to 272. So the refill copied from 284 onwards,
and then began at 0, with entries that had a second copy.

**Could a protocol keep the data?** Yes. The twelve entries needed 3 ms, and 32 ms went on others.

**Fix.** A computer that is removed counts as lacking all that it had not announced.

**Cost.** If it was only paused, that overstates the need by about 30 ms of entries.

**Test.** `unsynced-tail-of-a-dead-computer`.
