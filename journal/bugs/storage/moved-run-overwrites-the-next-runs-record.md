# moved-run-overwrites-the-next-runs-record

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** A held run's folder was moved, and another run took the name. The first then overwrote its record and summary.

**Cause.** The lock followed the folder, but the writes went by its path.

**Fix.** `os::HeldFolder` keeps the folder open, and gives its path only while that still leads to it. The bus asks at each visit and before each write by name, and so do the record's volumes, a fleet and a campaign.

**Considered.** Paths through `/proc/self/fd` would close the gap between the look and the write, which is one system call wide. But they would stand in every message, and mean nothing to a node's program.

**Cost.** Two calls of `stat` for each visit.

**Test.** `test_a_held_run_whose_folder_is_gone_leaves_the_next_one_alone`.
