# Quiet syncs, a trained build and fewer wakes

**Problem.** Kestrel-9 with `mission.toml` was to run 1.4 times as fast as 003adcf, with every history as it was. It had
become slower instead. This is the part outside the protocol's own steps.

**Result: not reached, and not in the product.** Wrong answers were still open, and they come before speed. The work is
`experiments/quiet-syncs-and-training.patch`. Even with it, the simulator is slower than 003adcf.

Wall seconds on an otherwise idle AMD EPYC virtual machine, in three alternating runs, all shown. 66371fd was not timed
there without the patch.

| | 003adcf | 66371fd with the patch | speed, by the medians |
| --- | --- | --- | --- |
| A process per node, one core, 10 s | 4.34, 5.87, 4.33 | 5.09, 6.57, 5.00 | 0.85 |
| `--in-process`, one core, 10 s | 2.00, 2.39, 1.90 | 2.43, 3.06, 2.46 | 0.81 |
| 20 vehicles, 4 cores, 4 s | 10.6, 12.7, 11.2 | 11.6, 13.4, 10.5 | 0.96 |
| `storm.toml`, processes, 10 s | 5.90, 7.06, 6.00 | 6.57, 8.24, 6.45 | 0.91 |
| `examples/closed_loop`, 10 s | 1.50, 1.59, 1.38 | 1.47, 1.62, 1.66 | 0.92 |

## What the patch does

| change | measured, on a busy machine |
| --- | --- |
| A sync that will not be announced writes the file, so that it outlasts a kill, and leaves its `fdatasync` owing. The next announced sync pays that. So does `synced_below`, the only way to learn that an entry is synced. An era is never left owing. | 1,558 real syncs for 6,042 simulated ones. In one process, system time for 4 s fell from 0.31 to 0.14 s. |
| The release build compiles `can`, `protocol`, `node` and `wire` twice more: to count branches in four short runs, none of them the mission, and then by those counts, with LTO and `popcnt`. Tests, mutants and linters keep the ordinary libraries. | 14% fewer instructions, and 11% less user time in one process. On 32 cores the program builds in 71 s, against 56 s for 003adcf. |
| A listener that has lost a frame no longer wakes for others' messages. It only keeps those until a round names them. | Turns fell from 334,000 to 304,000 on the mission, and from 606,000 to 416,000 on `storm.toml`. |
| The bell is rung and awaited by `syscall`, which touches fewer pages than `eventfd_read`. | Not measured alone. |

Each of the first three left the histories of the mission and the storm as they were: the first two in both modes, with the
disks' bytes, and the third in one process. `compare_waking` found no difference in 4,000 seeds and 400 relentless ones.
Three had a late wake. Two of those have it without the third change, but seed 9206366 does not, and was not traced.

The patch also has a new life sync what the last one left in the host's cache, before it tells of any of it. The product
does that only with the first sync that writes to the same segment.

## What lost

| guess | measured |
| --- | --- |
| A longer or shorter time slice makes a hand-over cheaper | 3.7 to 5.6 µs a turn among 48 processes, for slices of 0.1 to 100 ms, against 3.8 and 4.3 by default. |
| A futex does | 4.3 and 4.8 µs. |
| Sync by overwriting a file of fixed size, or by `O_DIRECT` with `O_DSYNC` | 45 to 57 µs of processor time against 80 to 95. Recovery relies on the file's length, and quiet syncs save more. |
| LTO and `popcnt` without a profile | About 6% less user time in one process. |
| A static C++ library shortens 49 start-ups | Not tried: nodes without a program are forked, and load nothing. |

## What is left

In one process with the patch, the searches for fragile frames take 12.6% of the time, the largest single cost.
`Software::run` takes 6.4%, `Node::on_frame` 5.7%, and the analysis behind `run`'s warning 1.6%.

With processes the kernel takes about 40%, mostly to switch. Each second about 6,000 turns are for a timer and give no
command. The largest groups are a computer's `turn` (1,300), a listener's life-sign (780), a sync's start or end (600)
and a submit that is then held (580). Handing timed loads over in advance was not built.
