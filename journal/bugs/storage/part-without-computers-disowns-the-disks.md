# part-without-computers-disowns-the-disks

**Found by** a reading of the code after the first fixes (a model).

**How part-without-computers-disowns-the-disks showed.** After a resume to which no computer came, `check` never judged Durability again. If the record was an older one, `log` called every disk blank. Under an older record it also
mixed the logs of two copies.

**Cause.** Every part added a word to the lineage, and each later disk was compared with the record alone.

**Fix.** Readers leave out the last words if their parts delivered nothing, and hold later disks against each other.

**Cost.** The history is read once more when a mark is behind the record.

**Test.** `test_a_part_without_computers_disowns_no_disk`, `test_the_logs_of_two_copies_are_not_mixed_under_an_older_record`.
