# How a fleet's vehicles share cores

**Problem.** The fleet's scheduler gives each core to one vehicle for a long turn, but it adds further vehicles while cores are idle. That is always so in a paced fleet,
and in one that waits for the host's disk. Vehicles on one core then alternate at every hand-over, which [costs about half as much again](hand-over.md).
Also, twenty paced vehicles on six cores left two cores with four each, and only those fell behind.

| option | verdict |
| --- | --- |
| Shorter turns from the scheduler | It cannot know when a vehicle begins to wait, and would itself need a core every millisecond. Not built. |
| Leases alone, with no scheduler | Nothing would favour the vehicle that is furthest behind, and hundreds would poll. Not built. |
| **A lease on each core, among the vehicles that the scheduler lets run** | Taken. |

A vehicle gives its lease up when it is ahead of the wall clock, when four yields show that its node is blocked, or after 30 ms. A lease lapses 12 ms after its holder last
made progress, so a dead or hung vehicle holds nobody up. A paced vehicle that had to wait rests up to 20 ms longer next time, so that its turns are long enough to warm the caches.
It moves to another core after waiting 12 ms for its own. Since sharing is now cheap, the scheduler adds a vehicle at 4% of idleness, in place of 20%, and its turns are 160 ms, in place of 80.

These are all the runs, of ten seconds of `mission.toml` on three cores of a very busy machine, with untrained builds.

| | before | with leases |
| --- | --- | --- |
| Ten vehicles, each sync slowed to 4 ms: wall seconds | 16.7, 15.7 | 12.6, 11.5 |
| The same: processor seconds | 34.4, 35.3 | 28.8, 29.6 |
| Ten vehicles on the real disk: wall seconds | 11.5, 11.0 | 11.1, 10.9 |
| Seven paced vehicles: worst lag in ms | 510, 1,428 | 129 |
| The same: processor seconds | 27.3, 29.7 | 24.5 |
| Ten paced vehicles, which those cores could not carry: worst lag in ms | 1,744, 602 | 1,877 |
