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

## Keeping time

**The question for a borrowed machine.** Do twenty paced Kestrel-9s keep within 100 ms of the wall clock on 6, 8 and 12 cores, with the old leases and with a queue by lag, and how long does a ground command take in such a fleet?
The development machine's cores are never idle, and there the same fleet got a third of the time that it needs. One node of 16 cores is the least that holds the fleet, the link and a ground program.

**Problem.** Once any paced vehicle was 300 ms behind, the scheduler went back to turns of 160 ms, and a freed core went to whoever saw it first. So some vehicles fell seconds behind while others kept time.

**Now** a paced fleet has no scheduler. Waiting vehicles say when they were due, and a vehicle hands its core to the one that was due first, with 10 ms against one that must move. Slices last an eighth of the lag, from 3 to 30 ms.
A fleet in lockstep uses the same queue, by vehicle time if it is not paced.

The node ran one vehicle at 2.3 to 3.1 times real time, and differed that much from minute to minute. So each pair below ran at once, on the node's two halves of 8 cores, which were then swapped. The builds were untrained.

| | old leases | queue by lag |
| --- | --- | --- |
| 20 paced, 15 s: worst lag in ms | 2,829 and 1,184 | 1,779 and 226 |
| 18 paced | 451 and 947 | 282 and 196 |
| 15 paced | 657 and 448 | 307 and 65 |
| Those six: processor seconds | 619 | 661 |
| 20 unpaced, 5 s: wall seconds | 5.0 and 5.2 | 5.4 and 5.0 |
| The same in a lockstep of 10 ms | 9.2 and 9.7 | 7.3 and 7.2 |
| 14 paced in that lockstep, 10 s: worst lag in ms | 3,437 and 1,766 | 857 and 137 |
| One after the other: 20 paced, 60 s | 729 | 989 |
| One after the other: 20 with C++ programs on 12 cores, 30 s | 317 | 198 |

**The aim of never being 100 ms behind was missed.** Eight of these cores barely carry twenty vehicles, and the vehicles' worst lags are now within 80 to 170 ms of each other, so the fleet falls behind as a whole. The queue costs 7% more processor time,
which may be why it lost the 60 s run. Longer slices near saturation are the next thing to try. Six cores could not carry twenty there at all.

Single runs of 20 on 11 cores could not tell these settings apart in the worst lag, which was 72 to 261 ms for all: a wait of 1, 4 or 12 ms before moving, slices of 3 or 10 ms, and a bias of 10 or 30 ms.
An extra rest of at most 0, 4 or 20 ms gave median lags of 1, 4 and 14 ms, for 100, 98 and 95 processor seconds. It is now 3 ms.

- **The start.** Runs of only 0.6 s were already 48 to 89 ms behind, since the first vehicles kept time while the others were launched. All clocks now start together. That was not measured by itself.
- **A core that something else uses.** On the busy development machine the first queue left 7 vehicles on 4 cores between 31 and 3,785 ms behind, since the worst never let go of its slow core. With a move to the next core they were 108 to 138 ms behind. Each is one run.
