# failed-set-aside-splits-the-run

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** With `disks` on a volume of its own, a new run moved the old record aside and was then refused. Neither half could be read.

**Cause.** A mount point cannot be renamed, and the names before it were not moved back.

**Fix.** Mount points stay, and their contents are copied, synced and only then deleted. A move that fails is undone.

The first fix did not undo a deletion that failed halfway, at a read-only disk. A tester of it (a model) found that: set-aside-empties-disks-beside-a-read-only-one, `test_a_run_that_cannot_be_set_aside_stays_whole`.

**Cost.** Such a run's disks are copied to the folder's own file system, which must have room.

**Left.** A kill between two renames still leaves the run in two folders, with nothing lost. That was mended later: see ctrl-c-at-start-splits-the-earlier-runs.

**Test.** `test_a_run_whose_disks_are_mounted_is_set_aside_and_the_mounts_stay`.
