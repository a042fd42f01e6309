# unmarked-disks-on-rigs-pass-unseen

**Found by** a reading of the code after the first fixes (a model).

**How unmarked-disks-on-rigs-pass-unseen showed.** A rig's unmarked disk was resumed although it was another run's, a copy's, or later than the record. Two unmarked disks could also hold different eras of one number in a lost tail.

**Cause.** Only the folder's `id` vouched for it, and disks were never held against each other.

**Fix.** A launcher's greeting has such a disk's first and last stretches, each with its first message. The first disk that shows where a lost era lies binds the rest.

**Cost.** A launcher reads its unmarked disks before it greets the bus.

**Test.** `test_a_rigs_unmarked_disks_are_held_against_the_record`, `test_unmarked_disks_must_agree_on_an_era_that_the_record_lost`.
