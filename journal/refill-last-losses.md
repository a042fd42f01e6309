# What the last losses need

## The problem

Of 5,942 fresh plans like those of `experiments/refill/paced.py`, 166 lost accepted messages. A third had power cycles, a quarter restarts, and most of the rest cuts.

These plans were fitted by a patched checker that stops the run when a disk no longer counts as lost, and were run in memory. That is 40 times as quick as bisection.
Each swap comes 0.5% after the limit, where `paced.py` leaves up to 2%. About 3% of them are then judged past the limit, and their losses are counted too.

## Is the checker right?

It was read against the definition of the spare capacity, and not changed. It grants no rejoin's allowance within 200 ms of a restart's, which the definition can bear.
Its ideal copies outlive a crash within one sync, and it copies from disks that hold an entry only ideally. The definition has no excuse for either.

## Could any design keep the data?

For 61 losing plans, the spare time was added up in which an old disk and a new one could hear each other, and the new one then lived for a sync.
The entries from before the first swap need 18 to 78% of that, and 42% in the median. **So this arithmetic excuses none of them.** It leaves out entries that were accepted later.

About 45% of that time went on pages that made a first copy. No one waste explains the rest.

| waste | share of that time, where it occurs |
| --- | --- |
| The bus idles while slow software reloads. | 15 to 25%, and up to 47% on CAN FD |
| Pages make second copies, partly while the server does not know of scarcer entries. | 10 to 30% |
| Pages are broken, or a reader that has just started cannot read them. | 5 to 25% |
| Offers and reports | 4 to 14% |
| Hellos | 3 to 13% |
| Snapshots, rinses and lists, in turns of under 30 ms | 20 to 50% |

## What was tried

Counting cures among plans that had lost was misleading once more: 165 went down to 90, while 3,000 fresh plans lost 2.1% against 2.8%. So each of 330 hard plans was played at three other instants, with 90% of the time.
The figure is the mean share of accepted messages that is lost, in percent. Chance moves it by about 0.3. The letters are those of `waste-variants.patch`, which lacks the last few changes.

| change | letters | share lost | kept |
| --- | --- | --- | --- |
| None | | 13.7 | |
| A stale complaint restarts no page, a head's parts follow it at once, a holder of less scarce entries does not outbid, and six more | abcdsgouqnwy | 12.0 | all but s, g, u and y |
| Those, and hellos half as often while pages pass | f | 11.4 | yes |
| And also while lists pass | fA | 11.1 | no: a removal was late on stock adapters |
| Those, and rounds put off for 150 ms | ik | 10.9 | no: later it gained nothing, and rejoins were late |
| Those, and a restart that waits for a disk that is far behind | lC | 11.2 | l |
| Those, and first snapshots that wait; or all rinses | e; r | 11.8; 11.6 | no: with both, five times as many rejoins were late |
| Those, and a disk that reports its next gap unasked | J | 12.1 | no |
| Rinses that wait 24 ms for a blank disk | BR | 9.1, against 9.6 | only a new era's |
| What was kept | | about 11.3 | |

Not holding a restart back for a second time lost more beside cuts, and was dropped. A holder now also finds entries scarce when its lists are older than the first loss.
Two faults were outright: complaints and heads could answer each other in a loop, and [reports crawled through a hole](bugs/durability/reports-crawl-through-the-hole-between-eras.md).

## What is left

The goal of no loss is not met. No choice was made on these plans. "Now" includes the same day's changes to the rest of the core.

| plans | how many | lose data inside the limits before | now |
| --- | --- | --- | --- |
| Like `paced.py`'s, from seed 200000 | 3,959 | 114, and 8,321 messages | 92, and 6,779 |
| The 95 that now lose, inside the limits or not, with twice the time and 100 ms more (K5) | 95 | | 0 |
| `swaps.py`, from seed 2300000 | 869 | | 0. Past the limits 12 do, all of them `tight`. |

In 42 of the 92, one computer after another keeps restarting, and that kind has not improved. Seven of the 3,959 leave a hole, against three before, which is [only a shape of the same loss](refill-in-sections.md#the-holes).
The generator gives no plan if a turn would take over 1,500,000 bit times. That hides losses beside buses that keep dying, as with seed 5608.

With 15% less time, 2.4 times as many plans lose. So one plan in 1,000 would need a refill that is over half as quick again, which steering cannot give.
Not tried: keeping the parts after a gap, checksums within a page, and loading mailboxes ahead by a timer.

These past the limit still lose data.

- "At the last moment, as a sensor flaps" loses 187 messages, or 19 ms of pages. Its snapshots take 85 ms, and the next flap spoils nearly all. Fewer would make the rejoin after the last flap late.
- `test_an_old_disk_is_refilled_although…` has 370 ms of spare time, and needs about 400.
- `slow-start-…` and `short-refill-at-the-limit` have 27 ms for 23 ms of pages. A snapshot, a mend and the lists come first, and take 6.

## Refusals that spare time would have avoided (K53)

Three disks of `six-nodes` go at 1, 2.45 and 3.9 s, and 1,500 messages are refused. With `protect = "bulk"` none is, and none is lost.
But if the third goes at 3 or 3.3 s, that vehicle loses 1,409 or 681 accepted messages, and the usual one none. The runs are alike until then, so the refusals stay.
