# Counting each frame once

## The problem

Testers (models) showed gaps for streams that had lost nothing, after one fault, and counts three times too high after two.
A gateway reported every frame that it had given up, unless the sum of their hashes matched the other's report. It did so even for frames that it could only guess at, and for times when it had not seen the log.

**The invariant: a frame is counted by the gateway that knows most about it.** That is a member that heard it, or else the gateway that was last a member. The other speaks only for what is then left.

## The options

| question | chosen | not chosen |
| --- | --- | --- |
| Two members give up the same frames | The sums stay. If they differ, both tell. | A time in each report, behind which the other forgets, or taking the other's count off. Both hide frames when each gateway was deaf at another time, and the promise is that none is untold. Reasoned, and not built. |
| Frames of an absence | A gateway that finds no elder says when it went and came back, as ages from the view that paired the two. The other replies. The one that went last counts, up to the first return. | Reading the missed stretch of the log. That is exact even after the other's crash, but a node has one fetch, which is its program's. It is the next thing to try. |
| The other has crashed, or stays away | The survivor tells all that it has heard. | Silence, which makes no false gap and loses frames untold. |
| A full receive queue | The guess waits, while the other's readings, gaps and written commands are taken off the controller's count. | Trusting any standby, which hides the frames if that one is deaf or has stalled too. |
| Gaps of hundreds of streams | Six counts of a byte in one report. | One count and a mask of streams, which gains nothing if their periods differ. A longer end of the run, which is limited to a second. |

## Measured

`experiments/gateway_gaps.py KESTREL FIRST 500 FAULTS` flies three streams through a pair, and compares each stream's gaps with its undelivered frames. FIRST was 1,000 times FAULTS. Cells count runs of 500.

| faults | build | a gap with no loss | over twice the loss | too high, up to twice | too low |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.8.0 | 1 | 9 | 15 | 0 |
| | now | 0 | 0 | 0 | 0 |
| 2 | 0.8.0 | 11 | 13 | 72 | 70 |
| | now | 1 | 3 | 40 | 70 |
| 4 | 0.8.0 | 14 | 16 | 121 | 185 |
| | now | 7 | 7 | 68 | 193 |

"Too low" includes frames that no surviving gateway heard. The checker found no frame untold that a lasting member had heard. The changes were tuned on these seeds.

## What failed on the way

- The gateway that went first simply forgot its frames. If the other had been deaf as well, 93 of 123 were told. It now keeps those of the time when both were out, as it keeps a guess, and 2 runs of 500 with two faults are still a few frames shorter than in 0.8.0.
- A reader's absence began when it learnt of its exclusion. One that had stalled then seemed to have gone last. It now begins at its last submit.
- One outage of both buses still doubled a count, for three reasons. The bytes of a refused reading were known only if it was the newest. The standby's wait was as long as the reader's, so their reports crossed. And both waits ran while the log stood still.
- In a babble the two gateways may keep different frames, so each counts the other's readings as lost, and the total is a little over twice the loss. We took each such reading off the count, which cured all 5 of those runs with two faults. But a deaf standby then told 6 frames too few, so that is undone.
- On 1,500 fresh seeds with one fault, one long outage was still counted twice. The standby's room had overflowed with frames that were delivered later, and its report's sum included those. It now leaves them out, though its count cannot.

## What is left

- A babble with a second fault is counted twice or a little more, since the sums then differ.
- A gateway that returns after the other's crash counts what the other had passed on.
- A full queue is guessed at if no other gateway heard its frames, or if frames of no stream were among them.

Its rules for absences lost frames untold, and [a later design](gateway-doubts.md) has replaced them. The sweep has other options since then.
