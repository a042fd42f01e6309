# K5: the record loses its last moments when the bus process dies (no breach)

**Found by** its author, and listed as a limit of 0.4.0. Judged by a model that did not write the code.

**How K5 shows.** The history lacks the last 250 ms before a kill of the bus process, or 500 ms before its machine loses power.

**Why it stays.** The promise is that a *node's* crash loses none of its lines, and that holds. What was accepted in those moments is on the nodes' disks, and `kestrel log`
and `--resume` have it. Only the checker cannot judge it, and a run that was cut short is never called green. A sync of the record before each accept would tie
bus time to the host's disk.

**Tests.** `Record.APowerLossTakesAtMostTheLastHalfSecond` and `test_kill_9_leaves_nothing_behind_and_resuming_loses_nothing`.
