# flatsat-takes-another-runs-disk-and-loses-accepted

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** One computer was started with an earlier run's `--dir`. A final replay gave that run's messages, and two slow swaps then lost 97 of 119 accepted ones.

**Cause.** Only the simulator's bus made and compared lineages.

**Fix.** The first start names the run, and each disk's mark has that name. The computers compare names in frames of their own, below the stack, which stays off the bus until its computer has settled (`flatsat/run_roll`).
A flatsat's disk is also pinned and labelled as a simulated one is, and `log` and `check` leave out a gathered disk of another run.

**Considered.** A name in the hellos' seals cannot be learnt by a blank disk. Waiting for the answer before the program starts would keep a lone computer from its safe mode.
Waiting for a majority of written disks would put off the refill of a blank one while the third is away, which Durability counts on.

**Cost.** One frame from each computer at each computer's start, twice if its disk is used. No proof counts those. A computer that starts alone starts its program 0.3 s later.

**Left.** Firmware has no such roll. Two wrong disks of three, or a wrong and an empty one with the third away, outvote the right one, which is refused and left unchanged.

**Test.** `test_another_runs_disk_is_refused_named_and_left_unchanged`.
