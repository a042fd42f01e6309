# Which of eleven speed patches are worth their code

## The problem

The bug fixes of 0.5.0 halved the simulator's speed. On a quiet 32-core machine, ten seconds of `mission.toml` on Kestrel-9 took these median wall seconds.

| | 0.4.0 | 0.5.0 | 0.5.0 with all eleven patches |
| --- | --- | --- | --- |
| A process for each node, one core | 2.03 | 3.22 | 2.37 |
| One process | 1.00 | 2.39 | 1.18 |
| 20 vehicles, 4 cores | 10.1 | 16.1 | 11.6 |
| 100 vehicles, 32 cores | 12.0 | 42.7 | 15.5 |
| A campaign of 400, 4 cores | 9.5 | 10.6 | 10.0 |

A study found two main causes. There were 6,680 real syncs in place of 1,769, and the final check of the disks opened and measured a segment for each block that it read.
It put the floor at 83 ms for a simulated second in one process, and 160 ms with processes, where 0.5.0 took 244 and 360.

## What each patch gains by itself

Gains are ratios of processor time. The study measured on 0.5.0. The last column was measured after the veto and the new refill, on an overloaded machine:
it is the median of nine pairs of runs that took turns on one core, with the worst and best pair in brackets.

| patch | the study | measured again |
| --- | --- | --- |
| A log that is opened only for reading reads ahead | 1.21 in one process | 1.24 (0.97 to 1.46) in one process, and 1.00 (0.81 to 1.13) with processes |
| One real sync covers the quiet ones before it | 1.43 in one process, and 1.25 with processes | 1.35 (0.99 to 1.45), and 1.21 (0.96 to 1.61), on top of the first |

With both, the frames, histories, disks and verdicts of 533 stored and random runs are identical to those without.
A writer does not read ahead, because it must see damage as soon as it reads there.

These were left out at first. Those that [the second round](#a-second-round) did not take are in [experiments/speed](../experiments/speed/README.md). The gains are the study's.

| patch | gain | why it was left out |
| --- | --- | --- |
| `lazy-gnutls` | 1.07 for C++ programs | It loads a library by hand, and packages must then declare it by hand. |
| `no-ioctl` | 1.08 for C++ programs | It adds a hundred lines of raw io_uring, and a fallback that has no test. |
| `decode-once` | 1.02 to 1.045 | Simulated nodes would take another path through the core than the firmware does. |
| `listens-to` | 1.08 to 1.11 for Python programs that use it | It is a new part of the API, with no tests or manual yet. It is worth finishing. |
| `checksum-scrub` | 1.03 in one process | The scrub would no longer notice a segment that was replaced by a sound one of the same size. |
| `short-rehearsal` | 1.03 for a campaign | Three pairs of campaigns of 150 gave 1.00 to 1.03, and it ends a run by throwing through the simulator. |
| `entry-store` | 1.02 in one process | It assumes the layout of bit-fields. |
| `join-entries` | 1.11 for C++ programs with `on_deliver` | It changes the order of a history's lines within an instant. It is worth another look. |
| `fewer-stats` | 1.02 | It adds state to the code that notices a replaced disk. |

## Putting off real syncs

A *quiet* sync is one whose result the computer does not announce. It writes, and leaves `fdatasync` to the next announced sync, or to any question about what is synced.
So nothing is accepted before a real sync of it has returned. If that fails, the record dates the fault from the first sync that it covered.
This reverses the fix of [K45](bugs/recovery/k45-first-real-sync-failure-accepts-late.md), whose system test still passes.

The study's form held the record open for that date by lowering the watermark. That moved the record's chunk boundaries in 57 of 63 runs. Now the same
watermarks are passed on later, and all of them before a restart or a pause. A real failure just after one of those is dated from no earlier than the last watermark,
so the checker may then excuse too little.

The patch at first seemed to break one case of `test_real_syncs`, with two refused messages. But 2 of 200 seeds failed in that way both with it and without it: it changes the
number of real syncs, and so which seeds fail. Since a disk is listed as failing only after four failed syncs in a row, none of the 200 fails on either build.

`QuietSync.ReachesThePlatterOrFailsAtOnce` required the old behaviour. Three tests replace it. They require that nothing counts before it is on the platter, that one real sync
covers the quiet ones and none counts if it fails, and that a failure which is found late is reported and written again.

## A second round

With processes, the kernel had 48% of the samples. In one process, listeners had half of the instructions, about 650 for each data frame, and no line of theirs had over 1%.
So we took only what stood out of that. Gains in processor time are from builds that ran together on one core of a busy machine, with the folder in memory, in six pairs.

| change | gain by itself |
| --- | --- |
| Two `stat` calls before a write, not four | 1.015 (1.01 to 1.02) in one process. |
| A scrub adds up a segment's checksums, and parses it only if the sum has changed. Unlike the first patch, that notices a sound segment of the same size. | 1.025 in one process, and 4.7% of its instructions. |
| The release preset trains `can`, the core, `wire` and `node`, one folder to a unit, and optimises them as one object. | 1.09 (1.05 to 1.09) in one process, and 5.3% of its instructions. It costs the build 120 s of processor time, where the old form cost 1,000. |
| The bus watches its nodes' sockets with `epoll`. | Not timed. One function of `poll` had 0.4% of the samples with processes. |
| Python imports `fractions` only for a wide signal. | 12 of the 31 ms that `import kestrel` took, in one reading. |
| Python is not called for a message if it has no `on_deliver`, or `listens_to` leaves the stream out. | Three runs each, which differed by a quarter. Without `on_deliver`, the whole round gained 1.14 to 1.29, against a median of 1.06 with one. Naming 10 of 108 streams gained 0.91 to 1.12, which is within that noise. |

Training eight folders without optimising them as one gained only 1.03, and took longer. That is `trained-apart.patch`. So the gain is mostly from inlining between the host and the core, as far as we can tell.

These are all the runs of a comparison on a 32-core machine, in wall seconds. Its host kept it waiting for a core during the first run of each, and the second of 0.5.0.

| | 0.5.0 | with these patches | ratio of medians | aim |
| --- | --- | --- | --- | --- |
| A process for each node, one core | 4.11, 2.93, 2.96 | 3.26, 2.25, 2.43 | 1.22 | 1.6 |
| One process | 2.94, 2.13, 2.07 | 1.49, 1.13, 1.27 | 1.67 | 2.3 |
| 20 vehicles, 4 cores | 22.3, 20.0, 15.2 | 18.6, 11.8, 13.2 | 1.52, but 1.15 in the undisturbed pair | 1.7 |
| 100 vehicles, 32 cores | 53.8, 45.0, 40.9 | 31.6, 17.4, 16.9 | 2.6 | 4.3 |
| C++ programs | 4.2, 3.7, 4.3 | 4.9, 3.3, 3.1 | 1.30 | 1.6 |
| Python programs | 10.3, 8.0, 8.7 | 9.3, 7.1, 8.1 | 1.07 | 1.5 |
| A campaign of 200, 4 cores | 8.1, 5.8, 6.3 | 7.5, 6.1, 6.5 | 0.97 | 1.2 |

Every aim is missed. Before these patches the first three ratios were 1.18, 1.69 and 1.20, so this comparison cannot tell their gain from its noise.
CAN FD and checkpoints had meanwhile added 3% to the instructions. Standing loads, reacting to named streams, a fork server and a fleet's syncs were not tried.
