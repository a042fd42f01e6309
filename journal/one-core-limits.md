# What is left to gain on one core

**Problem.** Against 0.7.0 the aims were 1.25 with a process for each node and for twenty vehicles on four cores, 1.2 in one process, and 1.8 for `adversary`, all with the same histories.
[The manual](../docs/speed.md) has the result. All four are missed. This entry says what each change gave, and what stands in the way.

Three comparisons were made as the work went on, each on a machine that ran nothing else. They differ by more than most changes gain. The last is the manual's, and its core also has the assents, which add about 1.5% to the instructions.

| times as fast as 0.7.0 | first | second | last |
| --- | --- | --- | --- |
| A process for each node | 1.11 | 1.10 | 1.04 |
| One process | 1.04 | 1.01 | 1.04 |
| A fleet on four cores: 20, 8 and 20 vehicles | 1.03 | 1.09 | 1.13 |
| `adversary`: 2, 1 and 2 climbs | 1.37 | 1.75 | 1.59 |
| On four cores, against 0.7.0 on one: processes; one process | 1.70; 1.78 | 1.64; 1.52 | 1.59; 1.61 |

## What each change gains by itself

Figures marked * are from a study on 0.7.0, which compared processor times of untrained builds. The rest are ours.

| change | gain |
| --- | --- |
| One look for killed nodes in each cycle of musters, and none in one process | 1.085* with processes, and 1.03* in one. The mission has 149,000 turns in place of 195,000. |
| Gates that are in one state are clocked once | 1.45* for `adversary` |
| Controllers that only listen to a disturbed frame share a decoder | 8.8% fewer instructions for a climb of 60 steps. |
| The checker plans a vehicle's overhead once | Up to 3%* of `adversary`'s instructions |
| No prefetching where the core's cache holds all nodes | 1.03* in one process, with 2 MB. With 1 MB, prefetching still gains 1.03. |
| No prefetching of a node that has just had a turn | 1.03 for `adversary` (1.02 to 1.04, three pairs on one core), and nothing in the mission. |
| Programs do not load the libraries of FMUs | 48 C++ programs start in 0.53 s*, not 0.61. |
| Programs load on idle cores | 48 C++ programs start and end in 0.40 s (0.40 to 0.45) on four cores, and in 0.57 s (0.56 to 0.64) on one. |
| A fleet's last vehicle trades cores with its first | 1.13 for twenty on twenty cores: 4.7 to 6.8 s, against 5.2 to 6.9. It was quicker in five of six pairs, [by chance](the-hosts-disk.md#the-last-of-twenty). |

**The long tail of [the table](where-the-time-goes.md)** was the vehicle on the core that takes all the disk's interrupts. On twenty cores without that one, the fleet took 4.0 and 4.4 s, and 6.4 s while the host was disturbed.

## What lost

| guess | measured |
| --- | --- |
| On one core, feed nodes and keep the record while a real sync is awaited (`experiments/speed/work-while-syncing.patch`) | 0.97 in one process (0.88 to 1.12, nine pairs), and 0.96 with processes (0.89 to 0.97, six). The core is idle for 0.2 s of a flight, but a sync's thread needs it four times, and waited for it half as long again. |
| Keep the busiest nodes runnable, and hand over by yielding | Not built. A yield to another process takes 1.7 µs and a wake and a sleep 3.3, but a yield cannot choose among them. |
| The code before this work was 7% slower than 0.7.0 | It was not. It had 0.4% more instructions and the same turns. Trained, it took 1.02 times as long in one process (0.99 to 1.05, nine pairs), and 1.00 with processes (0.75 to 1.04, six). |

The study's losers, and its short path for listeners, are in [experiments/speed](../experiments/speed/README.md).

## What stands in the way

A flight of the mission, in seconds, on the machine of [several-cores](several-cores.md):

| part | one process | processes | why it stays |
| --- | --- | --- | --- |
| Protocol, wire, record and checker | 0.90 | 0.90 | Hearing others' frames is 45% of the instructions, and lies in the core. Its short path would gain 1.07* and 1.03*. Outside the core only the host's loop over the log has more than 2.3%. |
| Real disks | 0.42 | 0.40 | See below. |
| 149,000 turns in 59,000 batches, and start-up | | 1.38 | A bare turn costs the kernel 4.5 µs, which is half of this. The rest is cold caches and TLBs, and 0.1 s of forks. |

**`adversary`** spends 38% on booting, and [forking it after the boot lost](branching-a-run.md). About a fifth is in the gates, of which eight are still clocked in each disturbed bit.

**Turns.** 22,000 are looks before musters. They cannot go, since a killed node's crash must be dated at the last thing that it heard, and its gates must not answer after that.
Another 36,000 are wakes that command nothing, which only the stack can know. [A tape of answers](../experiments/speed/README.md) showed that standing orders could gain 1.16 at most, and they would be a second copy of the core's rules.

**Disks.** The 0.42 s is about 0.15 s for the threads that sync, 0.2 s of waiting for them, and the rest for writes, `stat` calls and the scrub.

- On ext4 without a journal a sync is three requests in a row: the data, the inode and a flush. The inode has changed because a write sets its time, and no call writes without that.
- The 2,270 `stat` calls a second take about 1% of the time. They keep a computer from writing to a disk that was swapped under it, so they stay.
- About 130 of the 1,900 syncs are awaited at once, because a refill asks what is synced while one is put off.
- The scrub reads about 1 MB a second for each computer from the medium, as [the manual](../docs/disk.md) promises. That and the three requests are what limits a hundred vehicles on one disk.
