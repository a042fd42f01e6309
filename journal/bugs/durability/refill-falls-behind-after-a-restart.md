# refill-falls-behind-after-a-restart

**Found by** a tester, a model that did not write the code.

**Showed:** every disk is replaced within one refill, and a power cycle or another restart falls into it. Some tens to hundreds of accepted messages are lost, up to 38% past the checker's limit.

**Cause:** two of its four inputs came from the census that was put off (refill-does-not-recount-after-a-brief-absence), and pass now. In `slow-five` a page waited up to 35 ms for its sync, and the power cut took it; a new disk now syncs each page at once, at the cost of an announcement. In the trace of `seven-computers` the power cycle takes
the page under way, and the founding and the census take 80 ms that Durability counts as spare. The refill then presses in full, but the vehicle has no patient data to take from.

**Fix:** none for that. It is the open kind of plain-swaps-outrun-the-refill. 878 drawn runs that mix swaps with absences and power cycles showed one more cause: the asker waited for an absent holder, and
nobody took over, since the bus was never idle. A holder now also takes over after two or more times 24 ms without a part that should have pressed, and a lead counts only for entries that the same disks hold. 7 of those runs still lose
within the limit, against 12 before any of this work.

**Tests:** `test_a_page_outlives_a_power_cut_13_ms_later`, `test_a_holder_takes_over_on_a_bus_that_is_never_idle`.

**Since then,** the founding's idle time is counted, with 16,000 bit times for the debt that the power cut wiped. Only entries that more than f disks lack pay that, at the third rank of plain-swaps-outrun-the-refill.
The debt is not stored: the guess needs no new block on the disk. `test_every_disk_goes_within_one_refill_on_a_vehicle_without_patient_data[power-cycle]` passes. A short refill can still end too late.
