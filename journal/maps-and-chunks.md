# Can another refill end the losses?

## The problem

Swaps at the promised pace, beside a repeating fault, lose accepted messages in one or two plans of 100. About fifty changes to the steering had not moved that.

When three disks go in turn, the ideal copies the log twice, and a real refill need copy it only once. That is all the slack there is, and a computer that keeps failing can take it.
`experiments/refill/bound.py` divides each plan's need by the time that a real disk could have used. These are 0.7.0's plans from seed 1000000.

| need ÷ usable time | under 0.4 | 0.4 to 0.6 | 0.6 to 0.81 |
| --- | --- | --- | --- |
| plans | 916 | 429 | 39 |
| of which lose | 4 | 21 | 6 |

So arithmetic excuses none of them. But to lose none, a refill must keep 0.8 of plain frames' speed while a fault strikes every 3 ms, and a classic bus allows 1.22 at most.

Two other inputs cannot be kept by any design on the buses, and are expected failures in `test_paced_swaps.py`.

| input | arithmetic |
| --- | --- |
| The power fails more often than a sync takes. | No new disk keeps a byte, and the ideal's copies need no sync. |
| One mailbox, with a reaction of 800 µs | It sends 92 bits in 935 µs. Two holders for 218 ms and one for 215 send 64,000 bits, and the payloads are 94,000. |

## Maps and chunks

A stateless refill was built in the real code, as `maps-and-chunks.patch`, which applies to 0.7.0. Each disk tells what it lacks in a *map* of one frame.
Holders offer *chunks* of 8 or 14 frames, each with its own check, and those that more disks lack win arbitration. It takes 1,396 lines out and puts 1,002 in.

| about 3,960 plans from seed 7000000 | 0.7.0 | maps and chunks | also without a proof of the plan |
| --- | --- | --- | --- |
| plans that lose | 62 | 50 | 43 |
| messages lost | 4,310 | 3,377 | 3,724 |
| plans with a refusal | 226 | 20 | 13 |
| with a missed deadline | 8 | 6 | 3 |
| with a late rejoin | 8 | 17 | 18 |
| with a needless restart | 1 | 7 | 8 |
| with a late removal | 1 | 5 | 3 |

It was not kept. It has more late rejoins and restarts, its ranks take so many identifiers that four of a campaign's vehicles no longer fit, and the last column is unsafe beside another plan.
Its fewer refusals came from [its claim](claims.md), which the present refill now has.

| variant | result |
| --- | --- |
| Short chunks of 3, 4, 6, 8 or 10 frames (`chunk-variants.patch`) | 63, 25, 14, 17 and 14 of 396 hard plans lose, against 26 with 0.7.0. Other settings varied too. |
| Holders bid and take turns by timeouts (`holders-take-turns-by-timeouts.patch`) | 22 of 690 lose, against 13 with the scarcity in the identifier. |
| All rejoins and answers wait | 10 of 593 lose against 12, with twice the late rejoins. |
| Frames that stand alone, or a rateless code | On paper, 0.85 of plain frames' speed with too weak a check, and 0.75. |
| Two holders in turn; predicted streams | Not built. On paper, a quarter more with slow software but nothing for a last copy; and 1.22 against 1.10. |

## The losses that remain

`causes.py` divides the time between the first and last swaps of each plan that loses. `causes.txt` has the 91 from seed 9000000, by the largest share that made no lasting first copy.

| largest waste | plans | messages | its median share |
| --- | --- | --- | --- |
| An idle or dead bus, which includes the time that a disk or holder is away | 49 | 3,185 | 30% |
| Pages that no new disk wrote | 26 | 2,607 | 26% |
| Rejoins and restarts | 6 | 125 | 19% |
| Copies that a crash took before their sync | 4 | 147 | 23% |
| Second copies | 3 | 221 | 32% |
| Lists, offers and reports | 3 | 62 | 27% |

In 49 the fault repeats within 6,000 bit times, and 44 have slow software. In 20 it repeats 20,000 or more apart, and 18 of those are power cycles.
The shares do not tell a dead bus from one that could have been used. Four traces that were read show what a new design must do.

- **Tell a whole disk at once** (seed 8001439). A report names only the first gap, and a holder that has restarted has no table. It sent second copies for 100 ms while 440 last copies waited. A map cures that.
- **Copy before rejoining** (8000027 and 8000293). With turns of 10 to 25 ms, a snapshot, 32 rinses and a round of lists come before the first lasting page. The ideal is charged for a rejoin only once in 200 ms.
- **Rank pages above snapshots that keep being broken** (8001022). With five computers, slow software and buses that die every 17 ms, snapshots and answers took all that was left, so holding data back gave nothing.
