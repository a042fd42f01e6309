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
