# pool-follow-loses-lines-under-keep

**Found by** a tester, a model that did not write the code.

**How it showed.** `history --follow` of an undisturbed vehicle with `--keep 1` gave 1,378 of 1,444 lines.

**Cause.** Lines are held back for 3 s, by when the vehicle has dropped them. The mirror gave out only its newest snapshot, and threw away what it held whenever the folder moved, even to the shelf.

**Fix.** It gives out each snapshot in turn, and keeps each source's copy until that has been read. A checkpoint names its flight, so a dead owner's last lines can be settled too. The mirror no longer waits 15 s for a dead machine.

**Cost.** Its copy is now a hidden folder in `--out`, since the papers may go first. Lines that `--keep` drops before they could be copied are still missed, and named.

**Test.** `test_pool_records.py`: `test_a_follower_gives_out_the_lines_that_it_holds_although_keep_has_dropped_them`.
