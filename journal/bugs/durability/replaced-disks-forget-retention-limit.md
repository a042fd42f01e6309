# replaced-disks-forget-retention-limit: dropped positions passed for ones that never were

**Found by** a test of the disks and durability (a model that did not write the code), at 59ef98c9.

**How it showed.** Once every disk had been replaced, a replay of dropped positions was empty and final, and `kestrel log` called them lost.

**Cause.** The limit was only in the stamps of the disks that had dropped the entries.

**Fix.** A computer that lacks anything below another's limit takes it over from that inventory. It is synced with the first entries of the
refill.

**Cost.** None.

**Test.** `Replay.OfDroppedPositionsStaysProvisionalAfterEveryDiskWasReplaced`;
`test_dropped_positions_stay_provisional_after_every_disk_is_replaced`.

**Also.** The first input replaces three disks in 4 s, and lost entries above the limit too. The limit rose only when a segment was sealed, so the refill began with 3 s
of entries that the user had not asked to keep, and never reached the newest. The others now raise it when a blank disk comes (`Store::trim`). The cost is that they then keep
no more than the span. Test: `test_a_new_disk_gets_only_what_the_retention_limit_keeps`.
