# Speed in one process

**Problem.** Kestrel-9 with `mission.toml` was to run twice as fast as 0.1.0 (a65fdfd) with `--in-process`. On the new
core it ran at little more than half that version's speed.

**Result: not reached.** Wall seconds for ten simulated ones, on one core of an otherwise idle machine, with real syncs
and start-up. Five alternating runs, all shown. 4fdc2ac has everything that is marked as taken below.

| | a65fdfd | 4fdc2ac | ratio of medians |
| --- | --- | --- | --- |
| `--in-process` | 1.08 1.09 1.13 1.16 1.10 | 1.73 1.78 1.75 1.74 1.91 | 1.60 |
| a process per node | 2.83 2.84 2.84 2.93 2.85 | 4.12 4.15 4.13 4.43 4.77 | 1.46 |
| `storm.toml`, `--in-process` | 1.29 1.26 1.28 1.33 1.40 | 2.27 2.20 2.19 2.43 2.19 | 1.72 |

## Why

Three simulated seconds took 2.15 billion instructions in 0.1.0 and 4.08 billion on the new core (callgrind). They take
3.77 billion now, mostly through the core's own shorter steps. The 48 stacks are handed 2.6 million events in that time. Each
costs about 150 instructions in the host and 950 in the protocol, and no function has more than 11% of the total. The kernel
has a sixth of the time, for the same syncs as in 0.1.0.

The first guess was that the stacks spend their time decoding, and that one decoding could serve all. It was wrong: most
of a frame's cost is each node's own record of its lines, mailboxes, hold-back and cells, on its own clock.

## Options

Shares are of `perf` samples, or of instructions where it says so. Times are the CPU time of builds that ran together on
one core of a busy machine, which repeats to about 3%.

| option | measured | taken |
| --- | --- | --- |
| The bus works out where a frame's message goes, and each node prefetches it | `on_message` from 10.1% to 3.6%, `Software::run` from 4.4% to 6.8% | yes |
| Cells, headers and deliveries are written in place, not copied just after being written | `on_new_message` from 3.9% to 2.5%, `on_deliver` from 2.6% to 1.3% | yes |
| A flat table of identifiers on the host | Saves a search and a division for each frame; not measured alone | yes |
| Those three together | 5 to 9% less time | |
| One ring of recent frames; a guardian's keys apart from its rules | `take_reports` from 1.4% to under 0.7%, `Mailboxes::load` from 1.4% to 1.0% | yes |
| The learner's entries written in place | 2.9% to 2.6% | no |
| Link-time optimisation of everything | 2% fewer instructions, 1% less time, and a far longer link | no |
| The same for the core and `src/node`, with far more inlining and `popcnt` | 5% fewer instructions, 3% less time | no |
| The same without vectorising | No change | no |
| Profile-guided optimisation of the core and `src/node` | 12% fewer instructions, 14% less time | no: every build would compile them twice and run a vehicle in between |
| Huge pages for the heap | No change | no |

These were not built, since the profile bounds what they could give.

| option | at most |
| --- | --- |
| Unpack an accept's names once for all nodes | 2%, for another interface in flight code |
| Remember the fragility search | 1.7%. Two thirds of the searches are by a sender, on a data frame that it has just made. |
| Skip the second bus's copy at a node that is no computer | About 9% of the instructions. The copy counts towards its bus's health and marks the cell, so the host would have to do that part of the protocol. |
| Syncs and the record on other threads | Syncs already are, and on one core a thread saves no work. The record and the checker have 3% of the instructions. |
| One learner and pool for all nodes that hold the same | 19% of the instructions are in following the order, and 17% in taking messages. Dates and `late` flags depend on each node's clock, and it would not be the firmware's code. |

By these shares, all of them with profile-guided optimisation might just reach the speed of 0.1.0. Twice that seems to need
fewer events for each node that only listens, as with acceptance filters in its controllers, and that changes the protocol.

## The other interfaces

CPU seconds on one core of a busy machine, one run each. The large vehicle has 64 nodes and 2,000 streams.

| | a65fdfd | before | after |
| --- | --- | --- | --- |
| `analyze`, large | 3.5 | 3.5 | 1.5 |
| `analyze`, Kestrel-9 | 0.12 | 0.12 | 0.11 |
| `adversary`, large, 20 steps | 0.57 | 2.0 | 0.89 |
| `adversary`, Kestrel-9, 50 steps | 1.1 | 1.7 | 1.1 |
| `run --in-process`, large, 2 s | 0.61 | 0.87 | 0.66 |
| `campaign`, 10 seeds | not timed | 0.93 | 0.93 |
| `report` on 6 minutes of Kestrel-9 | not timed | 3.5 | not changed |
| 10 s of `examples/closed_loop` (C++ programs) | not timed | 1.6 | not timed |
| 10 s of `examples/python` | not timed | 0.6 | not timed |

`analyze` worked out the whole load and the first thrifty class again for each stream, and divided for flows that come only
once. Its output is unchanged. A step of `adversary` is mostly the vehicle's boot. There, every survey hashed each node's
cells, each stack was built twice to learn its size, and the leader scanned every channel for each request to join.
