# flatsat-takes-another-runs-disk-and-loses-accepted

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** One computer was started with an earlier run's `--dir`. A final replay gave that run's messages, and two slow swaps then lost 97 of 119 accepted ones.

**Cause.** Only the simulator's bus made and compared lineages.

**Fix.** The first start names the run, and each disk's mark has that name. The computers compare names in frames of their own, below the stack, which stays off the bus until its computer has settled (`flatsat/run_roll`).
A flatsat's disk is also pinned and labelled as a simulated one is, and `log` and `check` leave out a gathered disk of another run.

**Considered.** A name in the hellos' seals cannot be learnt by a blank disk. Waiting for the answer before the program starts would keep a lone computer from its safe mode.
Waiting for a majority of written disks would put off the refill of a blank one while the third is away, which Durability counts on.

**Cost.** One frame from each computer at each computer's start, twice if its disk is used. No proof counts those. A computer that starts alone starts its program 0.3 s later.

**Since blank disks skip eras** (blank-disks-forget-the-era), the bug lost all 119 messages or none. In six tries it lost all in just those four where the other run's era began at the higher position.
By reading, that disk had closed the hole below its own era, which it lists as held, so it was never refilled there. That takes a foreign disk: the control lost nothing in any try.

**Left.** Two runs of 0.6.0 whose first 64 entries are the same get one name, as two with one stream of built-in traffic did. No later stretch is sure to be on all of one run's disks, so a name from it could refuse the right one. Firmware has no such roll. Two wrong disks of three, or a wrong and an empty one with the third away, outvote the right one, which is refused and left unchanged.

**Test.** `test_another_runs_disk_is_refused_named_and_left_unchanged`.
