# The simulator's speed on the new core

**Problem.** Twenty Kestrel-9 vehicles were to fly in real time on four cores, which is 2.5 times 3783f5d. In one process
the aim was 3 times.

**Result: missed.** It is 2.2 times in a fleet, 2.0 with processes on one core, and 2.3 in one process. Twenty vehicles need five cores.
The changes below took off about a tenth, and the rules that the core has gained since its prototype cost about as much.

## The comparison

Multiples of real time, for ten seconds of `mission.toml`, alternating on an otherwise idle machine. All runs are shown.
3783f5d is a trained build, and fe6c2e3 is not. [The manual](../docs/speed.md) has the other workloads.

| | 3783f5d | fe6c2e3 | ratio of medians | must; goal |
| --- | --- | --- | --- | --- |
| 20 vehicles, 4 cores | 0.41, 0.36, 0.42 | 0.88, 0.89, 0.91 | 2.17 | 2.5; 4 |
| processes, one core | 2.36, 2.36, 2.16 | 5.17, 4.75, 4.67 | 2.01 | 2.5; 4 |
| `--in-process` | 4.6, 5.0, 4.6 | 10.6, 10.4, 9.9 | 2.26 | 3; 5 |

With the baseline, in wall seconds, on a machine whose host was busy:

| | 40e5d7b | 3783f5d | fe6c2e3 |
| --- | --- | --- | --- |
| 20 vehicles, 4 cores | 44.3, 46.5, 49.2 | 39.6, 39.8, 38.7 | 20.4, 19.6, 20.5 |
| processes, one core | 6.94, 7.18, 6.25 | 6.94, 8.13, 8.49 | 3.70, 3.61, 3.82 |
| `--in-process` | 1.81, 2.11, 2.25 | 3.23, 3.16, 3.37 | 1.90, 2.03, 1.37 |

So in one process the baseline is about level with this one.

## The roofline

In ms a simulated second. The floors are from `experiments/roofline.cpp`, `experiments/syncs.cpp` and
[the earlier study](sleep.md). The last column is the measured total, divided up by the profiles.

| part | floor | here, about |
| --- | --- | --- |
| 48 stacks and their hosts take 8,700 frames | 2, to hash and deliver | 48 |
| Wire, engine, record, checker and disk log | 14 | 27 |
| 160 real syncs | 8 | 20 |
| **In one process** (the aim is 72) | 24 | 96 |
| 12,300 turns in 5,300 batches | 55 | 115 |
| **With processes** (the aim is 170) | 79 | 210 |

A listener spends about 450 instructions on a frame in the core, and 100 in the host. No line has 4% of them. They are the
protocol's rules: the count, the mask, the claim and its clock, two hashes, and the watch for a jam.

## What each change gains alone

Runs one after another differed by 30% here, and there were no hardware counters. So the builds ran together on one core,
and their processor times were compared. With processes each bus was stopped in turn, every 60 ms. Ratios then repeat to 1%.

| change | in one process | with processes |
| --- | --- | --- |
| A frame's `Step` holds numbers, and no optional `Entry`, whose copy stalled | 1.9% | |
| The compiler makes a handler for others' data | 1.8% | |
| A beat ages all members at once, as sets; a vouch that confirms nothing returns early | 1.0% | |
| A listener skips two virtual calls | 2.8% | 1.4% |
| A computer sleeps through the beat that it has vouched for: 1,800 turns | | 4.9% |
| A spare also wakes at the vouch that it has yielded to: 700 turns | | 1.0% |
| Joiners sleep through others' requests, and nodes sleep before the first view: half a boot's turns | | 0.5% each |
| `run` analyses the whole bound only if its warning needs it | 0.9% | 0.2% |
| Small records for looks at the clock; a shorter path for counted frames; the disks read twice, not three times | 1% or more | 1.3% |
| The library is loaded at one address, so that programs share the branch predictor | | 16% with C++ programs; 24% if they react |

Only the two that change when a computer wakes change a history. Of 3,000 campaign runs, 63 failed against 65 for the first,
and 79 against 79 for the second.

The second is a wake that costs nothing. A turn is put off until the next arbitration, so the spare has heard that vouch
already. Acting on it cancels a timer that would have fallen 12 µs after the turn.

## Waking

Every stack now gives a `Sleep`. The CANELy protocols take the default, which ends at every event. Forecasts, late wakes,
slips and repeats of a run are deleted. `compare_waking` found no difference in 3,000 seeds, 500 relentless ones and 50 for
each other protocol. Time 0 is the first turn that shows a view, so until then `--eager` gives the same turns as any run.

## What lost

| guess | measured |
| --- | --- |
| Link-time optimisation; and a profile too | 2%; 7%, and 5% with processes. Not worth the build. |
| `-O2`; `-Os`; `-march=x86-64-v3` for the core and its host | Nothing; 25 to 33% slower; nothing. |
| Rings of 128 in place of 512, for the cache | 1.4% |
| Storing an entry as whole words | 0.6%, and obscure |
| A handler for the short form alone, with `__restrict` | More instructions |
| `SCHED_IDLE`; nodes at nice 19; no clock in the bus's yield; a static C++ library at a fixed address | Nothing, each |
| Starting the writeback before a sync's thread; no thread; the kernel's asynchronous `fdatasync` | 49, 147 and 61 to 96 µs a sync, against 50 to 57 |

**Wrong guess.** That turns were the cost. Taking out a fifth of them saved 6%. The idle ones shared a batch with others,
and a node that sleeps longer starts colder.

## What is left

| option | gain | why not |
| --- | --- | --- |
| Asynchronous `O_DIRECT` writes | 10 µs a sync, measured. By estimate 15% in one process, and 7% with processes. | Quiet syncs and recovery rely on the page cache. |
| Life-signs and the rest of a burst handed to the bus in advance | 2,400 turns, so about 7% | Not built. A `Sleep` counts frames, which may end it early. An early life-sign is void, and its sender would sleep on until it was removed. |
| The core takes a run of frames in one call | By estimate 14%, and 7% with processes | Not built. It is a second copy of the rules for data. |
| A real sync only before the record shows an accept | Up to a fifth in one process | A program would be told `accept` first. |

The first three and a trained build would together reach about 2.6 times with processes. Four times needs another design.
