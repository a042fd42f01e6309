# What was left to gain in 0.8.0

**Problem.** [The aims](turns-and-interfaces.md#the-aims) were all missed, and the release's new features had been timed only on their examples. We profiled the main job again, tried other ways to build it, and flew each feature at two or three sizes. No history has changed.

## The main job

Its profile is still flat. With a process for each node the kernel has half of the samples, and a listener's data frame, the largest function, has 6%. In one process that frame has 12% of the samples and 24% of the instructions, at 682 a call.
There were no hardware counters. So builds took turns of 50 ms on one core of a busy machine, with their folders in memory, and their processor times were compared.

| change | gain by itself | verdict |
| --- | --- | --- |
| The training has short searches too. Its flights had few boots and few disturbed frames. | 1.02 and 1.05 for `adversary`, in two quiet rounds of two runs, and nothing for the mission | Taken. |
| A listener no longer copies its decoded frame, and two tables are constants (`experiments/speed/unstalled-listeners.patch`) | With that training, 1.01 in one process (0.96 to 1.03, nine pairs), and 0.99 with processes (0.98 to 1.00, four) | Within the noise, and a sensor has no flash to spare. |

That copy was a wrong guess. One load, of what had just been stored field by field, had 3.1% of all samples. Without it, most of those moved to the instructions around it: it was only where a long chain of loads ended.
The tables are a fault of GCC 12, which keeps a `constexpr std::array` in writable memory if its type is deduced.

`experiments/speed/variants.py` built these, each with the searches in its training. The figures are median wall seconds on one core, in the first of three rounds. The host disturbed the others, in which only `-O2` stood out.

| build | one process, 4 runs | processes, 2 runs | a climb of 60 steps, 2 runs |
| --- | --- | --- | --- |
| As it was | 1.13 | 2.44 | 0.69 |
| With the searches | 1.12 | 2.54 | 0.66 |
| Also training the engine, the record's codecs and the turns | 1.12 | 2.41 | 0.67 |
| A fixed address, and all symbols bound at the start | 1.16 | 2.48 | 0.70 |
| Far more inlining | 1.15 | 2.43 | 0.65 |
| More of the code counted as hot | 1.20 | 2.68 | 0.66 |
| BMI, LZCNT and MOVBE instructions | 1.19 | 2.51 | 0.68 |
| `-mtune=znver3` | 1.18 | 2.48 | 0.73 |
| `-O2` | 1.26 | 2.83 | 0.75 |

So the compiler has nothing more to give. Nor do a paced fleet's moves between cores matter: `sched_setaffinity` had 0.3% of the samples of six vehicles on three cores.

## Inputs that nobody had tuned to

23 cases were flown in one process at two sizes, one eight times the other, and then checked, reported and printed. They had gateways that crash or stay dead, CAN FD, stock adapters, the cross-link, swapped disks, power cycles,
retention with 1,000 streams, large, many and busy states, 12,000 sends, 4,000 faults and 400 triggers. Four were also flown at forty times. These are processor seconds of untrained builds.

| finding | cause | before | after | 0.7.0 |
| --- | --- | --- | --- | --- |
| `check` of 800 s with gateways, on one core | `hardware_concurrency` counts the machine's cores, and not those that a process may use. So each volume had a thread, a checker and two saved states. | 3.3 s, 84 MB | 1.4 s, 29 MB | 1.0 s, 30 MB |
| The same for 400 s with both gateways dead, whose checker has far more state | | 1.9 s, 123 MB | 0.6 s, 27 MB | |
| 240 s of a replicated state with restarts took 12 to 17 times as long as 30 s | A light vehicle's blocks are short, so a log file has thousands. Scanning and scrubbing them took a third of the instructions, and grows until the first file is full. Each block reserved room for 256 entries, and its header was copied twice. | 5.05 s | 4.53 s (1.11 to 1.12 times as fast, three pairs) | |

The test that compares the verdict on one core with that on all had been comparing two runs of the same code. The quicker scan gains nothing for long blocks, as in 80 power cycles of `six-nodes` (0.99).

These were found and left.

- **A campaign of programs in a folder of 3,000 files** takes 3.1 s for ten short runs (2.9 to 3.2), where 0.7.0 took 2.1 (2.1 to 2.3). Each run has [its own copy](a-runs-own-files.md), whose size is bounded.
- **A small vehicle has more turns after a crash:** 10% more than 0.7.0 for `six-nodes` under `any-vehicle.toml`, and 28% more with a swapped disk. We did not trace them to a rule.
- **On many cores `check` still uses more processor time and memory** than on one, since each share loads and saves a checker.
- **`log --from-pos`** takes 0.1 to 0.5 s whatever the range, to open the disks and to read the newest volume of the record.

## The aims

**All six are missed.** [The manual](../docs/speed.md) has the runs of the final core, 1a8d1f1b, beside 0.7.0.

| times as fast as 0.7.0 | aim | on a quiet host | on a busy one |
| --- | --- | --- | --- |
| A process per node, one core | 1.25 | 1.16 | 0.90 |
| Twenty vehicles, four cores | 1.25 | 1.08 | 0.76 |
| One process, one core | 1.2 | 1.12 | 0.87 |
| One process, four cores | 1.8 | 1.49 | 1.24 |
| A process per node, four cores | 1.6 | 1.54 | 1.42 |
| `adversary` | 1.8 | 1.44 | 1.97 |

The busy comparison came first, and we made the other because of it. The host kept the cores waiting for 26 s in all during its runs of 0.8.0, and for 4 s during those of 0.7.0. In the quiet one that was under 0.1 s for each.
Only the busy one had C++ programs: 3.99, 6.46 and 6.18 s on one core against 3.68, 4.31 and 4.69, and 2.42, 4.12 and 3.66 s on four against 4.59, 5.91 and 3.57.

The quiet figures are no gain of this entry's changes, which do not touch the mission's hot code. They suggest that the 0.99 to 1.03 of the last comparison were its host's.
The last cures of the protocol added under 1% to the instructions. The quiet runs cannot show what the searches in the training gain, since `adversary` takes another path with each change of the core.

Against [the baseline](baseline.md) there were two comparisons. In the second, single vehicles of 0.8.0 took up to a third longer than in the quiet runs above, with the same commit, while the host made no core wait. We do not know why.

| times as fast as 40e5d7b | 46202223, before this entry | 1a8d1f1b |
| --- | --- | --- |
| A process per node: one core; four | 1.48; 2.12 | 1.06; 1.86 |
| One process: one core; four | 0.98; 1.47 | 0.75; 1.21 |
| Twenty vehicles, four cores | 1.80 | 1.70 |

The baseline's `adversary` took 1.9 s in place of 6.0, for its simpler protocol.

Paced fleets were never to be 100 ms behind in a minute. That held in none of six runs, the best of which had 108 ms. They flew 9b8b92ba, before the last cures of the protocol. The interfaces were timed a little earlier still.
