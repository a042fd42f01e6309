# replaced-disks-on-rigs-are-never-judged

**Found by** a test of the operator's tools (a model that did not write the code), at 48a7129e.

**How replaced-disks-on-rigs-are-never-judged showed.** After more than f disks had been replaced by hand, `check` said that the disks were not at hand.

**Cause.** A disk that was put in during a run had no mark, and passed for a stale copy.

**Fix.** It is marked as its computer starts, and as it ends ([used-disk-swapped-in-mid-run](used-disk-swapped-in-mid-run.md)).

**Cost.** None.

**Test.** `test_disks_that_were_replaced_by_hand_on_a_rig_are_judged`.
