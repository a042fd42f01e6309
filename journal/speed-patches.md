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

These were left out, and are in [experiments/speed](../experiments/speed/README.md). The gains are the study's.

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
This reverses the fix of [K45](bugs/k45-first-real-sync-failure-accepts-late.md), whose system test still passes.

The study's form held the record open for that date by lowering the watermark. That moved the record's chunk boundaries in 57 of 63 runs. Now the same
watermarks are passed on later, and all of them before a restart or a pause. A real failure just after one of those is dated from no earlier than the last watermark,
so the checker may then excuse too little.

The patch at first seemed to break one case of `test_real_syncs`, with two refused messages. But 2 of 200 seeds failed in that way both with it and without it: it changes the
number of real syncs, and so which seeds fail. Since a disk is listed as failing only after four failed syncs in a row, none of the 200 fails on either build.

`QuietSync.ReachesThePlatterOrFailsAtOnce` required the old behaviour. Three tests replace it. They require that nothing counts before it is on the platter, that one real sync
covers the quiet ones and none counts if it fails, and that a failure which is found late is reported and written again.
