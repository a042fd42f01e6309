# unmarked-disk-of-a-longer-run-wipes-the-log

**Found by** a test of the operator's tools (a model that did not write the code), at 48a7129e.

**How unmarked-disk-of-a-longer-run-wipes-the-log showed.** An unmarked disk whose log began past the record's end was resumed, and its retention limit emptied the others.

**Cause.** A disk could reach 65,536 positions past the record even where no tail was lost, and with no overlap no entry was compared.

**Fix.** After a finished part it may reach 4,096 past it. A disk whose retention limit is past the record's end is refused.

**Cost.** None.

**Test.** `test_an_unmarked_disk_that_begins_past_the_records_end_is_refused`.
