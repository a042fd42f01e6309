# slow-scrub-loses-accepted-on-can-fd

**Found by** a model tester. Its folder in `shared/bugs` has this name.

**How it showed.** A byte flipped on one of two disks of a quiet CAN FD vehicle. The other was replaced 19 s later, inside the limits, and 20 accepted messages were lost.

**Cause.** The scrub was paced by the count of syncs. A quiet vehicle has few, a slow disk has none while there is nothing to write, and neither count knows how fast the bus is.
The tester saw it only with 20 ms syncs, but a shorter log shows it with the default too.

**Fix.** Each computer tells its store every 10 ms how many more bytes the scrub owes. The rate is twice what the bus could copy if every entry had a block to itself. It needs no sync and no group.

**Cost.** A quiet disk is now read at about 1 MB a second, as a busy one was. On CAN FD it is up to about three times that.

**Test.** `test_a_flipped_byte_on_a_quiet_vehicle_is_mended_before_the_other_copy_goes`.
