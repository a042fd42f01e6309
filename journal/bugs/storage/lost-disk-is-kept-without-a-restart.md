# lost-disk-is-kept-without-a-restart

**Found by** a tester (a model), at 59ef98c9.

**How it showed.** With all three disks recorded as emptied and no restart, Durability `held` and `kestrel log` printed every entry.

**Cause.** The disk's fate was carried out by its computer's next start. `disk_corrupt` had the same hole: on a computer that stayed dead or paused, or died before its sync ended, no byte changed.

**Fix.** A computer's process damages its disk as it loses power. The bus does it for a computer that is dead already. A disk on another machine waits for the next start, and if none comes the fault is reported as having had no effect.
The seeds of the damage are unchanged. A fate that only a `restart` line would record still waits for that restart, or the checker would meet a loss that it was never told of.

**Cost.** A run in which a crash cut short a corrupted disk's sync now has that corruption too.

**Test.** `test_lost_disks.py`.
