# a-flatsat-on-several-machines: three commands took one folder for the whole bench

**Found by** a model tester.

**How it showed.** With the nodes in folders of their own, `status` failed on every machine. `check` on a sensor's machine called all accepted messages lost. A computer that had only its disk left was told that its folder held a simulated run.

**Cause.** Every test had all its nodes in one folder. `status` made a lock file for each node of the vehicle, `check` took no disks for empty disks, and a start told a flatsat's folder only by another node's files.

**Fix.** The invariant is that *what a folder lacks is unknown, and not absent*. A node without a lock file runs elsewhere. With more than f computers elsewhere the disks are not judged. A disk's own mark says whether it is a flatsat's.

**Cost.** None is known.

**Test.** `test_status_shows_the_whole_view_on_any_computers_machine`, `test_disks_that_are_elsewhere_are_not_judged` and `test_a_computer_starts_on_its_disk_alone`.
