# Where the time goes

**The question for a borrowed machine.** How long does the main job take on cores that nothing else uses, and where does that time go? The development machine is never idle, so one node of 32 cores answered it.

The job is twenty Kestrel-9s flying `mission.toml` for 10 s, with a process for each node, real syncs, recording and checking. `bench/where_time_goes.py` watches it through `/proc`, every 10 ms.
The machine was a virtual AMD EPYC with an ext4 disk, and the build was the trained one of c0aa38af. Such machines differ by up to a factor of two.

## The limit

Each part was timed alone on one core of that machine, three times.

| for one vehicle | count | each | seconds |
| --- | --- | --- | --- |
| Protocol, wire, record and checker: user time with `--in-process` | | | 0.94 (0.84 to 1.00) |
| Real syncs: the processor time of an append and an `fdatasync` (timed once) | 1,900 | 73 µs | 0.14 |
| Switches between processes: half a round trip of `perf bench sched pipe` | 195,000 turns, and 61,000 returns to the bus | 3.1 µs | 0.79 |

So 1.87 s is the least for today's turns, and 1.08 s if no turn cost anything. The first row is today's code, and an earlier study put its floor a quarter lower. The *limit* below is the first figure, shared evenly among the cores.

## The table

Times are in seconds of wall time. Where a cell has three, they are when half, 90% and all of the vehicles had finished. The checker runs during the flight, so the verdict is no phase of its own: it came within 10 ms of the end.

| | **20 on 4 cores** | 20 on 20 cores | 1 on 31 cores | 100 on 31 cores | the same, with disks in memory | 20 on 4 cores, in `storm.toml` |
| --- | --- | --- | --- | --- | --- | --- |
| took | 14.2 (13.9 to 15.5, three runs) | 5.4 and 5.8 | 2.5 | 28.9 and 28.4 | 12.0 | 21.3 |
| limit | 9.4 | 1.9 | 1.9 on one core | 6.0 | 5.6 | not counted |
| took ÷ limit | 1.5 | 2.9 | 1.3 | 4.8 | 2.1 | |
| start-up | 0.23, 0.27, 0.27 | 0.10, 0.11, 0.11 | 0.09 | 0.42, 0.57, 0.71 | 0.47, 0.62, 0.71 | 0.29, 0.41, 0.46 |
| flight and verdict | 13.7, 14.1, 14.2 | 3.9, 4.0, 5.4 | 2.5 | 27.4, 28.3, 28.9 | 11.3, 11.8, 12.0 | 20.7, 21.1, 21.3 |
| long tail | 0.1 | 1.4 | | 0.6 | 0.2 | 0.2 |
| cores, until 90%: computing | 49% | 46% | 1% | 27% | 51% | 53% |
| in the kernel, which is mostly handing over turns | 50% | 42% | 2% | 33% | 39% | 45% |
| idle, with the disk busy | 1% | 7% | 0% | 28% | 0% | 1% |
| idle otherwise | 1% | 4% | 97% | 1% | 2% | 1% |
| taken by the host | 0% | 2% | 0% | 11% | 8% | 0% |
| vehicles wait for: a core | 76% | 0% | 0% | 1% | 62% | 75% |
| a sync | 0% | 7% | 0% | 35% | 0% | 0% |
| a node that is not in a sync | 3% | 14% | 5% | 41% | 7% | 4% |

In the first column the bus takes 34% of the processor time, the five computers 30% and the other 43 nodes 37%.
A typical attitude message is delivered everywhere in 0.73 ms of bus time, and the slowest 1% in 0.85 to 1.03 ms. In the storm those are 0.76 ms, and 0.91 to 5.97 ms.

400 vehicles flew 3 s on 31 cores in 59.9 s, with no violation. That is eight times the limit, and the cores were idle beside a busy disk for 34% of it.

## Why the last were last

- **On four cores** nobody is. The fleet deals the cores evenly, and the last vehicle had at most 2% more turns than the middle one.
- **On twenty cores** one vehicle ends 1.4 s after all the others, in both runs, and not the same one. It had no more turns and no other faults. It waited for its nodes for 36% to 39% of its time, where a middle one waited 10%.
  With the disks in memory the tail is 0.1 s. So the disk is involved, but how is not traced.

## What follows

1. With few cores they are busy, and half of that is the kernel's. Give them fewer and cheaper turns: over half of all turns are idle wakes.
2. With many cores the disk is the limit. A hundred vehicles wrote 2.6 GB in 609,000 requests, and **read 5.8 GB** in 79,000. With the disks in memory the same job is 2.4 times as fast.
3. One vehicle uses one core, however many are idle.

## After the first speed work

**The question for a borrowed machine.** Is the table different with fewer turns, and with one vehicle on several cores?

This is the trained build of b17035c5. **The node was half as fast as the first:** one process had 1.78 s of user time (1.74 to 1.90), where the first had 0.94. So compare the ratios and shares, and not the seconds.
Syncs and switches were not timed again. The limit takes the first node's, scaled by that factor of 1.9, for 149,000 turns and 59,000 returns: 3.3 s a vehicle.

| | **20 on 4 cores** | 20 on 20 cores | 100 on 31 cores |
| --- | --- | --- | --- |
| took | 29.6 (27.4 to 31.1, three runs) | 9.2 | 53.0 |
| limit | 16.4 | 3.3 | 10.6 |
| took ÷ limit | 1.8 | 2.8 | 5.0 |
| start-up | 0.57, 0.75, 0.86 | 0.18, 0.20, 0.21 | 1.19, 1.65, 2.12 |
| flight and verdict | 28.7, 29.3, 29.5 | 6.7, 7.0, 9.1 | 50.5, 52.5, 52.9 |
| long tail | 0.2 | 2.1 | 0.5 |
| cores, until 90%: computing; kernel | 57%; 40% | 47%; 34% | 25%; 28% |
| idle, with the disk busy; idle otherwise; taken by the host | 1%; 1%; 1% | 7%; 7%; 5% | 25%; 1%; 21% |
| vehicles wait for: a core; a sync; a node | 76%; 0%; 5% | 0%; 9%; 23% | 16%; 39%; 16% |

One vehicle with idle cores took 4.4 s (4.1 to 4.7). The attitude messages' times are as before.

- There are a quarter fewer turns, and the kernel's share on four cores has fallen from 50% to 40%. The limit has fallen with them, so the job is no nearer to it.
- **The long tail on twenty cores is still there,** although a fleet's last vehicle now trades cores with its first. That vehicle again had no more turns than the others, and waited for its nodes for 40% of its time.
- A large fleet still waits for the disk. [A later entry](the-hosts-disk.md) finds the cause of both.

On one quiet machine, 0.7.0 and this build took turns, three times each. These are seconds, in the order of the runs.

| | 0.7.0 | b17035c5 |
| --- | --- | --- |
| A process per node, one core | 2.91, 2.85, 3.07 | 2.52, 2.94, 2.76 |
| One process, one core | 1.26, 1.20, 1.59 | 1.20, 1.35, 1.53 |
| A process per node, four cores | 2.83, 3.32, 3.10 | 1.75, 1.81, 1.94 |
| 20 vehicles on four cores | 14.4, 16.3, 16.7 | 13.3, 16.8, 15.2 |

Only the gain on four cores, of 1.7, is outside the noise.

## After the cures of 0.9.0

**The question for a borrowed machine.** Have the cures moved the table, and do twenty paced vehicles keep up on eight cores that nothing else uses?

This is the trained build of 1ac6b905, on a virtual AMD EPYC with 32 cores. The *limit* is the processor time of one vehicle with `--in-process`, 1.54 s (1.43 to 1.73), shared evenly among the cores: the same work, with turns that cost nothing.
With a process for each node, one vehicle took 3.08 s (2.82 to 3.50). A first visit's figures were thrown away, since its program had been built while a header was being edited.

| | **20 on 4 cores** | 20 on 20 cores | 100 on 31 cores |
| --- | --- | --- | --- |
| took, in three runs, of which the rest is the last | 17.6, 15.1, 15.4 | 4.15, 4.51, 4.58 | 24.6, 37.5, 32.6 |
| limit | 7.7 | 1.54 | 5.0 |
| took ÷ limit | 2.0 | 3.0 | 6.6 |
| start-up | 0.25, 0.39, 0.42 | 0.12, 0.12, 0.15 | 0.90, 1.52, 1.88 |
| flight and verdict | 15.0, 15.4, 15.4 | 4.30, 4.54, 4.57 | 30.1, 31.7, 32.6 |
| long tail | 0.03 | 0.03 | 0.9 |
| cores, until 90%: computing; kernel | 54%; 45% | 46%; 36% | 27%; 31% |
| idle, with the disk busy; idle otherwise; taken by the host | 0%; 1%; 0% | 6%; 7%; 4% | 19%; 2%; 21% |
| vehicles wait for: a core; a sync; a node | 77%; 0%; 2% | 0%; 9%; 14% | 33%; 25%; 13% |

A typical attitude message takes 0.75 ms of bus time, and the slowest 1% take 0.86 to 0.95. [The slowest under aimed faults](attitude-tails.md) is another matter.

- Nobody is last for a cause: the last vehicle has at most 2% more turns than the middle one.
- On four cores the cores are busy, and nearly half of that is the kernel handing over 154,000 turns a vehicle.
- A hundred vehicles met this host's limits: it took a fifth of the cores away, and its disk left another fifth idle.
- **Twenty paced vehicles on eight cores fell 3.6 s behind in a minute.** At this machine's 0.31 s of a core for each second they need 6.2 cores unpaced, and pacing costs half as much again.

### After the cliffs

[Those cures](cliffs.md) are for other inputs, and left the main job as it was, so the table was not made again. 92309c18 took turns with two earlier builds. These are seconds, in the order of the runs.

| | 0.8.0 | 92309c18 | 40e5d7b | 92309c18 |
| --- | --- | --- | --- | --- |
| A process per node, one core | 3.57, 3.15, 3.27 | 2.44, 3.21, 3.40 | 3.81, 3.78, 3.75 | 2.67, 2.72, 2.75 |
| One process, one core | 1.86, 1.60, 1.67 | 1.17, 1.65, 1.56 | 1.14, 1.15, 1.19 | 1.32, 1.26, 1.28 |
| 20 vehicles on four cores | 20.9, 16.0, 17.2 | 13.5, 17.6, 17.7 | 26.4, 26.7, 28.1 | 15.0, 15.1, 14.8 |
| The worst lag of 20 paced vehicles on eight cores | 1.00, 0.31, 0.66 | 0.79, 0.62, 0.30 | | |

The first host was noisy, and shows no change. 40e5d7b broke a promise in each fleet.
What stands in the way is the kernel's 45% for handing over turns, which only a shared address space has lowered.
