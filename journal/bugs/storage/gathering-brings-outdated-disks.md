# gathering-brings-outdated-disks

**Found by** a reading of the code after the first fixes (a model).

**How gathering-brings-outdated-disks showed.** Disks that were gathered while the run went on made the bus report a loss, and a resume on them dropped accepted messages. A disk that a moved computer had left
behind was gathered over its fresh one.

**Cause.** A resume asked only for the last part's first accept. The bus judged whatever was in its folder. A launcher kept the disk of any computer that had ever run there.

**Fix.** A resume of a spread run needs the last accept, unless the scenario harmed a disk after it. The bus judges remote disks only if their launcher shares its folder.
As a part ends, launchers move the disks of computers that ran elsewhere to `spare/`.

**Cost.** Such a run cannot be resumed while no disk at hand has its last accept. A rig that took no part still has its old copy, which counts as one old disk.

**Test.** `test_disks_that_were_gathered_too_early_are_not_resumed`, `test_gathering_takes_no_disk_that_a_computer_left_behind`.
