# Quiet syncs, a trained build and fewer wakes

**Problem.** Kestrel-9 with `mission.toml` was to run 1.4 times as fast as 003adcf, with every history as it was. It had
become 1.3 to 2 times slower instead. This is the part outside the protocol's own steps, with [the cost of a turn](cost-of-a-turn.md).

**Result: not reached.** With processes it is level with 003adcf again, and in one process still slower.
Wall seconds on an otherwise idle AMD EPYC virtual machine, in three alternating runs, all shown. c38b145 also has the
faster searches for fragile frames.

| | 003adcf | c38b145 | speed, by the medians | c38b145, not trained |
| --- | --- | --- | --- | --- |
| A process per node, one core, 10 s | 4.68, 4.36, 4.56 | 4.65, 4.52, 4.49 | 1.01 | 4.86, 5.25, 4.83 |
| `--in-process`, one core, 10 s | 2.09, 1.79, 2.08 | 2.42, 2.33, 2.24 | 0.89 | 2.89, 2.56, 2.65 |
| 20 vehicles, 4 cores, 4 s | 11.4, 11.0, 11.1 | 11.7, 11.0, 10.5 | 1.01 | |
| `storm.toml`, processes, 10 s | 6.62, 5.97, 6.64 | 5.97, 6.40, 6.09 | 1.09 | |

The other figures are processor times of builds that ran together on one core of a busy machine. Their ratios repeat to
1%, but two links of the same code differ by up to 2%. Runs one after another differed by 20% there, and told nothing.

## What was taken

| change | what it gains by itself |
| --- | --- |
| A sync that will not be announced writes the file, so that it outlasts a kill, and leaves its `fdatasync` owing. The next announced sync pays that. So does `synced_below`, the only way to learn that an entry is synced. An era is never left owing. | 1,560 real syncs for 6,040 simulated ones. In one process, system time fell from 1.29 to 0.56 s, which is 12% of the whole. |
| A listener that has lost a frame no longer wakes for others' messages. It only keeps those until a round names them. | Turns fell from 322,000 to 300,000 on the mission. At 66371fd they fell from 606,000 to 416,000 on `storm.toml`. |
| The release build compiles the hot code twice more: to count branches in four short runs, none of them the mission, and then by those counts, with LTO and `popcnt`. Unit tests, mutants and linters keep the ordinary libraries. | 12% in one process and 7% with processes, in the table above. It adds 119 s to a build on two cores, or a fifth of the program's compile time. |
| No unrolling, peeling, tracing or vectorising in that code | 1.6% in one process, 0.7% with processes. |
| A precompiled header for both copies | The second compiles in a third of the time. It does nothing if any `-include` comes before it. |

The histories and the disks' bytes of the mission and the storm are the same in both modes, trained or not.
`compare_waking` has the same fingerprint for 500 seeds before and after the first two changes.

Two things went wrong on the way. The trained copy lacked a definition that `can` had just been given, and silently lost
that library's cache, so each file now takes its library's definitions. And GCC 12 crashed in `add_symbol_to_partition_1`
on one list of files, so the object is optimised in one piece. That takes 18 s against 5 on many cores, and runs as fast.

## What lost

| guess | measured |
| --- | --- |
| Train the engine, the wake index, the recorder and the sequencer too | 1% slower in one process, no change with processes. |
| Optimise at the program's own link, where unused symbols can go; the same without PIE | 1 to 2% slower; no change. |
| LTO and `popcnt` without a profile | About 6% less user time in one process. |
| Sync by overwriting a file of fixed size, or by `O_DIRECT` with `O_DSYNC` | 45 to 57 µs of processor time against 80 to 95. Recovery relies on the file's length. |
| Sync only when the record is about to show an accept | Not built. An application would be told `accept` before the real sync. |

## What is left

In one process 1.4 times 003adcf is 1.49 s, against 2.33. By the profile of the trained build:

| part | share |
| --- | --- |
| The protocol's own steps | 45% |
| The kernel, nearly all for syncs: each waits three times for the disk, and each wake comes from another core | 18% |
| Feeding the stacks, and their clocks | 10% |
| Searches for fragile frames | 7% |
| The engine; the wire | 5% each |
| The record with its compression; the checker; the disk's log | 3%; 2%; 2% |

So if the engine, the record, the checker and the disks with all their syncs cost nothing, a run would still take 1.6 s.
The aim needs cheaper steps in the protocol.
