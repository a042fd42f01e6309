# How fault campaigns draw, isolate and share their runs

**Problem.** Agreement bugs need several faults inside one round, a few hundred microseconds. Faults spread evenly
over a run of seconds would almost never meet, and a run that is always beyond the bound never tests a deadline.

**Episodes.** Faults are drawn in episodes 300 to 50,000 bit times wide, and half the seeds aim to stay within the
bound. On 1,500 seeds the checker counted 71% of the simulated time as within it. We did not build the even spread
to compare.

**Corruption that passes the CRC is aimed.** Two random flips would have to shift the stuffing and then match a
15-bit CRC, so the digest check would go untested. A fault kind that simply swaps the payload would bypass the wire
model. Instead the run is rehearsed, its frames are searched for such a pair among the bits that touch a run of five,
and two ordinary `flip` faults are added. The search finds the known pair (bits 42 and 78 of `123#d454eea352998df7`).

**Exhaustive placement is thinned for pairs.** For RELCAN's round there are 3,375 lone bit faults and 33 crash
choices. All pairs would be 188 million runs. Pairs at the bits where outcomes differ in kind are 9,870, which makes
437,118 runs and took 142 s on ten cores of a busy machine. 960 of them broke agreement, and the two that were
shrunk both came down to the known case: one receiver sees the last-but-one bit flipped, and the sender misses its
error flag. A slice of 1 in 101 had found none, because neighbouring placements fail together and share a batch. So
the slice in the tests is a smoke test, not evidence. `--every-pair` keeps the full space available.

**Inside the limits by construction.** The campaign used to excuse 464 of 20,000 runs afterwards, and an excused
breach could hide others. Now the draw keeps to the limits and nothing is excused. Any fault can bring on a restart of
the whole group, so tracking which computers are old or missing at that moment would need the protocol's own timing.
Instead a run with old disks confines its single-computer faults to the same f. That gives up `leader` faults in about
a quarter of the runs. Disks replaced in turn wait for a refill of the whole log, worked out from a rehearsal's idle
capacity. Taking the idle capacity from the application load alone would ignore the protocol's own frames, and so
call a disk refilled too soon. The log grows, so the turns do too: they stop at 5 million bit times.

**Both babblers.** Restoring the babbler that repeats its lowest identifier made `replay-after-burst` pass, since that
case needs the newest frame. Neither choice is stricter than the other, so campaigns draw both.

**A process for each run.** Threads would lose the whole campaign to one failed assertion. Forking costs little: the
smallest runs take 1.3 ms each, fork included. Hangs are judged by processor time, so a busy host changes nothing.

**Shrinking happens at report time**, on the lowest-numbered failures of each check, with a fixed number of tries.
Shrinking inside a shard would make the examples depend on the sharding. Totals are whole numbers for the same reason.

**A ledger names its executable.** Otherwise, running the same command after a fix would "resume" and print the old
build's results. The price is that all machines need the same build.

**Slurm.** `scripts/shards.sbatch` ran against Slurm 22.05.8 on one machine, with array tasks 1, 2 and 4 of 4.
`merge` named 3/4 as missing. After that task was submitted alone, `summary.json` was byte for byte that of an
unsharded run of the same 400 seeds.

**A bug that showed only as slowness.** Exhaustive placement dropped from 2 ms a run to about 400 ms, with no promise
broken. One run had 2.4 million wake-ups. While a new era's leader handed out its snapshot, the proposer was not
stepped, but its expired timer was still reported, so the node woke every nanosecond. With the timer left out during
that wait, the same run has 610.

## Keeping to the bound, or to a proof

A team that gated on a campaign got failures that were not its own, from faults that it had never claimed to survive.

| way to stay inside | runs that left the bound, by the checker |
| --- | --- |
| A mixer of its own, which charges each failed node one omission | 31 of 500 |
| The same, drawing again when a run leaves and passes (chosen) | 14 of 1,500: 13 that failed, and one that left in all 11 draws |

I had expected the first to be enough. Most of what it missed is a node whose two links come back while it is sending,
which spoils several frames: with `link_down` alone, 58 draws were repeated for 100 runs. Leaving that fault out would
hide the runs that fail most (7 of those 100). The draw that stays inside is the run itself, so only the others cost extra.

A draw that failed is never thrown away, though it left. A program that crashes is one more failed node, so its own bug can
be what takes a run past the bound. For the same reason no option changes the exit status: a gate reads `programs_passed`.

In the `"crashes"` model a crash is charged nothing, or at k = 1 it could never meet an omission. The adversary's budget
then counts the record's omissions. On a four-node vehicle 75 draws were repeated for 2,000 runs, and none failed.

## Too much for one bus

The demand was compared with runs of 2 s on one bus, on generated vehicles from seed 77000001.

| demand | vehicles run | broke a promise |
| --- | --- | --- |
| under 0.88 | 45 | 0 |
| 0.88 to 1 | 74 | 0 |
| 1 to 1.1 | 63 | 14 |
| 1.1 and more | 20 | 10 |

The last two rows are all such vehicles of 5,000. Below 0.88 the measured load is within 0.06 of the demand, and usually
0.02 lower, since the idle time before each reply is no load. Above 1 the formula counts too many rounds, because a full
bus puts several releases into one. A threshold of 1.1 would miss over half of the failures, so it stays at 1 and the
warning says "may".
