# Proving a part of the bound

**Problem.** One proof against every fault at once covered no shipped vehicle. The required bound is omissions, crashes and a lost
bus, so that became a fault model of its own, `crashes`, with a `[proof]` table to name what a vehicle is meant to pass.

## For the same plan

| option | result |
| --- | --- |
| Analyse a copy of the vehicle with a smaller `[bound]`. | It was what the table of omissions did. But k and f set timers, so it proves a plan that nobody runs. |
| Keep the plan, and narrow the faults. | Chosen. `[proof]` is left out of the plan's fingerprint, so adding one changes no frame. |

The plan's f still counts: that many computers may be outside the view. Ballots pass by seat, so each can cost a dead leader another
one (328 µs on Kestrel-9), and its return costs slow traffic a snapshot and a round.

## What restarts showed

The adversary had never restarted a node. With restarts, at k = 1 and f = 1, on generated vehicles with three computers:

| found | cause | in the analysis |
| --- | --- | --- |
| 2.7 ms, on ticks | The leader dies just before a round is due. Its next life asks for a snapshot, which is not held back, as the last commit is old. | a term of one snapshot |
| 4.2 ms, on the first tick | The leader misses the first view's commit, one voter dies, and the other is in the next round and does not repeat it. | no bound |
| 3.5 ms, against my bound of 1.5 | A voter misses the request to join of a node that had restarted at once, and takes its earlier request for it. | no bound |
| 2.2 and 4.0 ms | Slow frames flow during an election, soon after an earlier fault. | these sums outlast hold-back, so no bound |

A prototype also admitted a node that lacked an older bulk message, which took 11 ms. I did not reproduce that on this protocol, but
the rule that allows it is the same, so it has no bound either. I had guessed that `crashes` would only take terms away. It took
577 µs from a failed node and 1.4 ms from the other bus, and still proves none of 200 generated vehicles at k = 1, f = 1.

## What each change to the protocol would buy

Each row takes one more cost out of the analysis; `experiments/analysis-what-ifs.patch` has the switches. These are not proofs. The
vehicles declare k = 1 and f = 1.

| without | Kestrel-9's attitude, ms | of 200: attitude proved | and control | all |
| --- | --- | --- | --- | --- |
| the cases with no bound, and the snapshot | none | 16 | 0 | 0 |
| a second repair of one omission | 2.50 | 31 | 0 | 0 |
| a ballot for each dead computer | 2.08 | 55 | 0 | 0 |
| copies for the other bus | 1.81 | 90 | 0 | 0 |
| replies to a poll | 1.70 | 97 | 0 | 0 |
| resends, the wait for a second copy, and calls for the dead | 1.70 | 97 | 24 | 1 |
| bunched life-signs, the clock's hand-over, and returns | 1.70 | 97 | 68 | 3 |

Telemetry then stops 65 of them, by full windows and the stamp's step.

## A faster processor lost a bound

Hold-back lasts seven rounds, and a round is shorter with faster software, while most costs are frames. So the protocol itself has less
room at 1 µs than at 5. A bound past hold-back would have to be argued for a bus without silences. Instead a vehicle has a bound only if
it would also have one at 1 µs. A limit that does not follow the reaction time would make that check needless.

## 2,000 streams

`analyze` took 105 s, and I expected the busy periods to be the cause. They were 14%; the rest was planning the vehicle again for
each cell of the table and each piece of advice, at 4 s a time. The table now shares one plan, and advice has a budget of drafts. Giving
each class one wait would have made fast streams seem to fill their windows, so only neighbours share one, in at most 128 groups.
