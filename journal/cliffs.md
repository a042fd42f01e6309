# The simulator's cliffs

**Problem.** The main job's profile is flat, but some inputs cost 3 to 30 times what their size explains. `bench/cliffs.py` makes them.
No history was to change. `compare_histories.py` found 486 runs identical after the first changes, and 643 after the wire's.

## The result

Processor seconds on one core of a quiet AMD EPYC, with trained builds in turns, and a seed that nothing was tuned to. All three runs are shown.

| case | 0.8.0 | 6e627ab7 | gain | aim | limit |
| --- | --- | --- | --- | --- | --- |
| Start 2,000 streams | 1.32, 1.18, 1.17 | 0.37, 0.34, 0.35 | 3.4 | 4, **missed** | 0.12 for an ordinary vehicle |
| With 48 programs | 4.26, 3.80, 3.90 | 0.83, 0.82, 0.81 | 4.8 | 4 | 0.45 |
| Its `report` | 3.63, 3.63, 3.71 | 0.09, 0.09, 0.09 | 42 | 4 | 0.1 for `check` |
| 48 C programs that are driven by time, and a plant's step of 1 ms | 4.88, 3.71, 3.30 | 2.02, 1.81, 1.98 | 1.9 | 1.4 | About 2, with a step of 1 s |
| A computer with 2,000 long FD streams, in MB | 173 | 35, and 38 [since](bugs/membership/fd-nodes-need-much-memory.md) | 4.6 | 3 | About an eighth |
| A resume after 32 short parts | 1.10, 0.98, 0.99 | 0.16, 0.15, 0.14 | 6.4 | | 0.07 after one |
| Noise in 30% of one bus's frames | 1.08, 1.17, 0.98 | 0.95, 0.90, 0.85 | 1.2 | | 0.44 |
| Noise in half of all | 2.92, 2.60, 2.47 | 2.36, 2.27, 2.19 | 1.15 | | 0.9 |
| The first, on CAN FD | 3.40, 3.12, 3.06 | 1.09, 1.16, 1.01 | 2.9 | | 0.44 |
| The mission, with processes (medians of three) | 2.63, 2.78, 2.47 | 2.53, 2.81, 2.52 | 1.04 | 1 | |
| In one process (likewise) | 1.33, 1.09, 1.09 | 1.13, 1.14, 1.16 | 0.96 | 1, **missed** | |
| 20 vehicles on 8 cores, in times real time | 1.22, 1.20, 1.45 | 1.21, 1.29, 1.18 | 0.99 | 1 | |
| On 4 cores | 0.71, 0.69, 0.78 | 0.65, 0.66, 0.65 | 0.92 | 1, **missed** | |
| 20 paced on 8 cores: the worst lag of a minute, in ms | 216, 130, 250 | 285, 699, 479 | | 100, **missed** | |

The limits are from a study of 0.8.0 on another machine. Those for noise charge its events and turns at the mission's rates.

## What each change gains by itself

These are single runs of untrained builds on a busy machine, unless they count instructions.

| change | gain |
| --- | --- |
| The analysis keeps the flows that outrank a stream as a staircase, and searches it. The planner computes its sort keys once, and finds like intakes by a hash. | 3.6 for the start, and 1.9 with programs. The sum had 67% of the first profile. `analyze --json` gave the same values in 28 comparisons. |
| A report asks only for the bounds. It had also worked out margins and advice, which it never showed. | The rest of its 42: the staircase alone would give about 5, by the profile. |
| A program on the bus's machine gets the vehicle as it lies in memory, and the planner's choices. Streams are sorted by their gaps less often. | From 1.9 to 5.4. Each program had spent 105 million instructions on the file, and 86 million on five plans. |
| A plant's step skips the programs that cannot have run. | 1.8 |
| [A joiner's room](bugs/membership/fd-nodes-need-much-memory.md), and [a record's repeated fields](bugs/tools/resumes-grow-dearer.md) | As in the table |
| On CAN FD too, like gates are clocked as one and listeners share their decoders. | 3.3 with noise in 5% of one bus's frames, and 4.0 in 30%. |
| Computers' gates are twins outside a roll call. | 1.03 to 1.1 for classic noise. It had lost for `adversary`. |

## Wrong guesses

Two of these changes broke something, and a tester found both by running old against new.

- **That a program which reacts is never called in a sleep.** Skipping those too gained 1.5, and 60 runs under random faults were identical. But [an exclusion can come in a sleep](bugs/hosting/a-write-from-on-excluded-acts-late.md). So programs in C++ and Python, and C programs that wait for events, gain nothing.
  The next thing to try is a stack that saves such news up until it wakes, which would change histories.
- **That eight frames for each of a snapshot's are enough.** On a classic bus they are the rule, but on CAN FD the excess had been hiding a burst.
- **That the fixes after 0.8.0 cost 5 to 10%.** At 1ac6b905 the mission had the same turns, events and syncs, the same system calls within 0.3%, and 1.5% more instructions. Two thirds of those are in a listener's frames.

## What stands in the way

- **The start.** Three quarters of its instructions are the analyses behind one line of warning, and most of those refine bounds that are already within their deadlines. A search that needs only yes or no could skip that. But the planner now relies on the same answers, so it must be exact for chains and half-sent messages too.
- **The fleet's 8%** is not traced. Six vehicles had the same turns on both builds, and the untrained new one had no more samples. One guess is the training, whose light vehicles now fly with consent, unlike Kestrel-9. The next thing to try is to train on the mission too, and to reverse the order of the runs.
- **The lag.** Eight such cores carry twenty vehicles at only 1.2 times real time, so a burst is made up slowly. A third of the samples are the kernel's hand-overs. [One address space](../experiments/speed/README.md#against-080) would gain 1.17.
  A listener's data frame takes 770 instructions, 27% of those of one process, and no line of the core has over 2.3% of them.
- **Classic noise.** A disturbed frame is simulated bit by bit from its start. Before these changes that clocked nine gates and nine to thirteen controllers a bit. To leap to the first flip would need the gates' state there, in closed form.
