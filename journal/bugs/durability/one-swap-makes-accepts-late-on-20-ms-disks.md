# one-swap-makes-accepts-late-on-20-ms-disks

**Found by** a tester of the new refill (a model).

**How it showed.** With `disk_sync_ms = 20` and five computers, one replaced disk made accepts take over 50 ms in 8 of 50 drawn swaps. Before the refill had its new steering, none did.

**Cause.** A computer syncs at once for a page or a closed hole, and does not announce that sync. If it began just before an announcement was due, that waited for it, so two were 40 ms apart.

**Fix.** Where an accept has no time for two syncs, the announced sync begins beside such a one. Doing that on every disk was tried first: the further announcements cost a refill on Kestrel-9 77 messages.

**Cost.** Slow disks have a second sync under way during a refill.

**Test.** `test_one_swap_makes_no_accept_late_on_slow_disks`.
