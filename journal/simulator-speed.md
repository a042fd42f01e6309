# The simulator's speed on the new core

**Problem.** Twenty Kestrel-9 vehicles were to fly in real time on four cores, which is 2.5 times 3783f5d. In one process
the aim was 3 times.

**Result: missed.** It is 2.1 times in a fleet, 2.0 with processes on one core, and 2.1 in one process. Another comparison gave up to 2.3. Twenty vehicles need five cores.
Two rounds of changes took off about a tenth each, and the rules that the core and the gates have gained took much of that back.
The second round is no larger than the spread between comparisons.

## The comparison

Multiples of real time for ten seconds of `mission.toml`, start-up included, alternating on a virtual machine that ran nothing else.
All runs are shown. 3783f5d is a trained build, and the later ones are not. No run broke a promise, but for 3 and 4 of each campaign's 200.

| | 3783f5d | 6789894 | ratio of medians | must; goal |
| --- | --- | --- | --- | --- |
| 20 vehicles, 4 cores | 0.43, 0.43, 0.37 | 0.92, 0.89, 0.83 | 2.07 | 2.5; 4 |
| processes, one core | 2.29, 2.40, 2.30 | 4.83, 4.71, 4.48 | 2.05 | 2.5; 4 |
| `--in-process` | 4.7, 4.8, 4.8 | 10.2, 11.0, 8.2 | 2.1 | 3; 5 |
| 20 vehicles, 8 cores | 0.77, 0.81, 0.77 | 1.51, 1.63, 1.47 | 2.0 | |
| C++ programs | 1.63, 1.79, 1.85 | 3.78, 3.90, 3.57 | 2.1 | |
| C++ programs that react | 1.26, 1.56, 1.54 | 2.74, 2.76, 2.59 | 1.8 | |
| Python programs | 1.05, 1.13, 0.97 | 1.47, 1.45, 1.48 | 1.4 | |
| `storm.toml` | 1.71, 1.78, 1.49 | 4.62, 4.32, 4.65 | 2.7 | |
| `hot-senders` | 2.17, 2.45, 2.16 | 5.38, 5.27, 4.66 | 2.4 | |
| `sporadic` | 1.82, 2.01, 1.56 | 4.25, 4.21, 3.88 | 2.3 | |
| 2,000 streams, `run` | 2.01, 2.31, 2.13 | 5.57, 5.55, 4.84 | 2.6 | |
| 2,000 streams, `analyze`, in seconds | 0.26, 0.25, 0.25 | 1.27, 1.27, 1.29 | 0.2 | |
| a campaign of 200 on 4 cores, in seconds | 10.2, 9.8, 10.1 | 5.5, 5.3, 5.7 | 1.8 | |

The rest are in wall seconds. An earlier comparison, with the same changes for speed:

| | 3783f5d | 8642679 | ratio of medians |
| --- | --- | --- | --- |
| 20 vehicles, 4 cores | 24.8, 25.8, 23.1 | 10.9, 11.0, 10.3 | 2.28 |
| processes, one core | 4.54, 4.19, 4.27 | 2.43, 1.93, 1.86 | 2.21 |
| `--in-process` | 1.90, 2.19, 1.85 | 0.92, 0.88, 0.91 | 2.08 |

Before the second round, c738a53 had 2.0 with processes (3.92, 4.65, 3.95 against 1.88, 2.02, 2.02), and 2.0 in one
(1.81, 2.11, 1.93 against 0.96, 0.93, 0.96). Before the gates were rebuilt, fe6c2e3 had 2.17, 2.01 and 2.26.

With the baseline:

| | 40e5d7b | 79e6220 | ratio of medians |
| --- | --- | --- | --- |
| 20 vehicles, 4 cores | 26.3, 28.0, 27.6 | 10.7, 10.9, 10.9 | 2.53 |
| processes, one core | 3.62, 3.55, 3.57 | 1.85, 2.07, 2.01 | 1.78 |
| `--in-process` | 1.13, 1.11, 1.17 | 0.89, 0.91, 0.94 | 1.24 |

## The roofline

In ms a simulated second. The floors are from `experiments/roofline.cpp`, `syncs.cpp`, `bare_turns.cpp` and
[the earlier study](sleep.md). The last column is the measured total of 79e6220, divided up by the profiles.

| part | floor | here, about |
| --- | --- | --- |
| 48 stacks and their hosts take 8,700 frames, and send theirs | 2, to hash and deliver | 42 |
| Wire, engine, record, checker and disk log | 14 | 30 |
| 175 real syncs, of three requests to the disk each | 8 | 19 |
| **In one process** (the aim is 63) | 24 | 91 |
| 12,100 turns in 5,100 batches: the kernel | 55 | 70 |
| The same: cold caches, replies and their checks | | 40 |
| **With processes** (the aim is 170) | 79 | 201 |

- **A listener** spends about 450 instructions on a data frame in the core, and 95 in the host. They are the protocol's rules: the count, the mask,
  the claim and its clock, two hashes, and the watch for a jam. No line has 1% of the time.
- **A turn** is near its floor. There are as many switches as turns and batches. A bare turn took 4.7 to 7.9 µs on a busy machine, and 3.7 to 5.8
  between threads. So most of it is the scheduler, and no layout of memory would remove it.
- **A sync** also writes the inode, on a file system without a journal. With its folder in memory, c738a53 took 78 in one process.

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

### The second round

Each was taken out of 9a53683 by itself, and compared as above on eight busy cores. These are medians of eight ratios that spread by
±3%, so only the order of size is sure. Together they measured 10 to 12% there, and 6% in one process on an idle machine.
None changes a history: `mission.toml`, `storm.toml` and 300 campaign seeds gave the same hashes.

| change | in one process | with processes |
| --- | --- | --- |
| A node prefetches its working set as its turn begins | | 1.6%, and 5% when it was first tried |
| Short replies lie beside the ring, under one page table | | 1.2% |
| A disk block is encoded in one pass, and read without a `stat` | 1.4% | 1.3% |
| Fewer cache lines for the guardian's memory, recent frames and the record's guesses | 1.3% | none |
| The compiler makes a handler for each common sort of frame | 1.0% | 1.0% |
| A shorter search for escapes | 0.6% | 0.2% |
| Inverses for divisions, a short cut in the clock, and no sort of the disks | none | 0.5% |
| A listener skips the line's edges, and counts beats in its loop | none | 0.9% |
| Payloads as words, aligned frames, and queues that go back to their first place (on c738a53) | 2% | |

## Waking

Every stack now gives a `Sleep`. The CANELy protocols take the default, which ends at every event. Forecasts, late wakes,
slips and repeats of a run are deleted. `compare_waking` found no difference in 3,000 seeds, 500 relentless ones and 50 for
each other protocol. Time 0 is the first turn that shows a view, so until then `--eager` gives the same turns as any run.

## What lost

| guess | measured |
| --- | --- |
| Link-time optimisation; and a profile too | 2%; 7%, and 5% with processes. After the second round the profile gave 6% and 3%. Not worth the build. |
| `-O2`; `-Os`; `-march=x86-64-v3` for the core and its host | Nothing; 25 to 33% slower; nothing. |
| Rings of 128 in place of 512, for the cache | 1.4% |
| Storing an entry as whole words | 0.6%, and obscure |
| A handler for the short form alone, with `__restrict` | More instructions |
| `SCHED_IDLE`; nodes at nice 19; no clock in the bus's yield; a static C++ library at a fixed address | Nothing, each |
| The hot functions side by side, in the order of a profile | Nothing |
| The bell read into a static variable, so that one walk of the page tables serves the code too | Nothing |
| Time slices of 100 ms | 5% of a bare turn, and nothing in a run |
| Starting the writeback before a sync's thread; no thread; the kernel's asynchronous `fdatasync` | 49, 147 and 61 to 96 µs a sync, against 50 to 57 |

**Wrong guess.** That turns were the cost. Taking out a fifth of them saved 6%. The idle ones shared a batch with others,
and a node that sleeps longer starts colder.

**Another.** That the listener waited for its four divisions, where the profile's samples piled up. Without them it was no faster.

## The other workloads

Their profiles are as flat, with three exceptions, none of which was changed.

- Python programs spend half of the time in the interpreter, for 2.9 million callbacks.
- A C++ program that `reacts` has 27,700 turns a second, and 6% goes on asking whether it has printed.
- `analyze` on 2,000 streams is slower than in 3783f5d, since it proves another protocol. At cb50228 it took 0.4 s, and 70% was one fixed point, `SlowerStreams::end_of`.
  It has since grown to 1.3 s, which was not profiled.

## What is left

| option | gain | why not |
| --- | --- | --- |
| Asynchronous `O_DIRECT` writes | 10 µs a sync, measured. By estimate 15% in one process, and 7% with processes. | Quiet syncs and recovery rely on the page cache. |
| Life-signs and the rest of a burst handed to the bus in advance | 2,400 turns, so about 7% | Not built. A `Sleep` counts frames, which may end it early. An early life-sign is void, and its sender would sleep on until it was removed. |
| The core takes a run of frames in one call | By estimate 14%, and 7% with processes | Not built. It is a second copy of the rules for data. |
| A real sync only before the record shows an accept | Up to a fifth in one process | A program would be told `accept` first. |

By estimate the first three and a trained build would together reach about 2.6 times with processes. Four times is 107 ms, of which
the turns and syncs now take 89. It needs a design in which most frames cost no turn.
