# final-entries-never-refilled-beside-closers (open)

**Found by** a tester (a model) of the third fix of closed-hole-reopens-beside-a-full-disk.

**How it shows.** A stand-in disk and a second one close a hole while the third is full. The first computer's own disk returns with three entries there, which become final.
The stand-in is put in again, and then the third disk is replaced. The replay is final without them. None of them had been accepted.

**Cause.** A disk never withdraws a closing, so it never takes such entries. With the stand-in back they are on one disk, and cannot be refilled. `short_of_copies` shows that, but `to_refill` is 0.

**To try.** Let a disk take the entries, once f+1 hold them, in place of a closing that not all have made. Count them in `to_refill` meanwhile. Nothing has been tried yet.

**Test.** `test_final_entries_outlive_a_stand_in_that_returns_and_a_new_disk`, expected to fail.
