# The first milliseconds of a refill

## The problem

After [copies in doubt](copies-in-doubt.md), 19 of `fresh.py`'s 3,956 plans from seed 31000000 lost messages, four of them beside a fault that strikes at most every 20,000 bit times. Plan 63526 and both `slow-start` inputs lost messages too.
Those were traced frame by frame, with about 50 other losers. Most rare losses are a power cycle in a refill of under 200 entries, where a few dozen frames decide.

## The four rare plans

Each was also played 40 times with all its faults up to 0.3 ms later.

| plan | what the trace shows | runs of 40 that lose, before and now |
| --- | --- | --- |
| 31002161, a cut every 40 ms | An old disk was cut off as the last 14 entries of its own refill passed. The holder presumed that it had them, and that disk missed the blank notice, so neither took them for scarce. They were never sent. | 18, and 0 |
| 31001117, a power cycle | 13 ms were left. Two half-filled disks sent second copies for 4 ms while the only whole one waited, and 15 hellos took 4 more. | 34, and 4 |
| 31001649, a power cycle | The power took 17 copies before their sync. Then hellos, reports and two holders at once took 4.5 of the 12.4 ms that were left. | 13, and 6 |
| 31003395, a split every 52 ms | The last holder was back for 18 ms, and had 64 entries to give, which need 7. A carry, its snapshot and the rinses took 11. | 7, and 10 |

## Causes and cures

A set of 1,225 plans judged each change. They have a rare fault, a first swap within 170,000 bit times and 85% of the promised time, and nearly all have power cycles. It lost 87 plans before, and 49 with the cures.
Each figure is that set with all the other changes and three that were not kept, where 49 lose. Chance moves it by about 3.

| cause | cure | lose without it |
| --- | --- | --- |
| Every computer greets each that it has not heard, so a power cycle cost two rounds of hellos. | A greeting waits for the end of a head start. | 56 |
| A second blank notice made every lost disk report, since the chunks under way did not name the new one. | All add it to those chunks' heads themselves. | 54 |
| A half-filled disk took its own gap to the log's end for a hole between eras, and began to send second copies. | A lost disk waits to hear who has that. | 53 |
| A new disk reported the chunk that it had started in the middle of. | It leaves that for later, while last copies pass to another disk too. | 52 |
| A whole disk called a round before the lost one's report, and the lists went first. | A computer that has just started calls once the bus has been idle. | 51 |
| A new reader lost its first chunk if a frame with count 5 overtook that with 4. | Its window begins at the first frame that it hears. | 50 |

These cure a traced run each, and do not move that set.

| cause | cure | run |
| --- | --- | --- |
| An old disk's first report counted as a missed chunk, so the chunks had 5 frames in place of 9. | The news of a loss is no miss, and an old disk gets longer first chunks than a blank one. Past the limit, 9 of 121 seeds then lose where 64 did. For blank disks too, the first set lost 61. | `slow-start` |
| A disk that had missed the notice kept the lost disk's old list. | That disk's first report voids it. | 31002161 |
| A copy that was only presumed of an old disk was in no doubt. | It is, and so goes first. | 31002161 |
| After each dead spell a disk reported while the holder still rested from its errors. That took a twentieth of the time. | It waits one lull more after two errors. | 63526 |
| Without a group, claims took another 3%. | Nobody claims a bus that has no data. | 63526 |
| A blank disk could not place the end of a holder's gap between eras. So it believed that nobody had the later era, and never asked for it. | It takes that era for unknown. | 31000919, at 75% of the time |
| A second computer's ask for the same mend ranked below the page, and went before it could be taken back. The page was then sent twice, for 4 ms. | The server ignores an ask so soon after that page. | 31001686, likewise |

Chunks of last copies could also run to 15 frames, which a test met. They now end within 14.

No cure adds a frame or changes a format. A computer that starts without a group calls its first round about 0.4 ms later.

## What was not kept

`experiments/refill/start-variants.patch` has these. A second set has 2,145 runs of 429 hard plans, at 62 to 94% of the time. 492 lost before, and about 400 with the cures.

| change | letter | result |
| --- | --- | --- |
| A carry waits for a short refill of last copies. | M | 392 against 394 of the second set, and 5 against 7 of the 40 runs of 31003395. It also risks restarts. |
| A page under way is broken off when the refill goes first. | L | 392 against 391 |
| Entries above the frontier go last. | N | 392 against 405. But a holder that was cut off would put accepted ones last. |
| A view takes one bit for each node. | W | 49 against 49 of the first set |
| Holders that start together step in by seat. | V | 49 against 49 |
| Copies that are unsynced on an unsteady disk, or unknown on a lost one, are in doubt. | B, C | 392 against 390 |
| Longer first chunks; all chunks a sixth longer or shorter | FF, LL | 72 against 69 of the first set; 384 and 392 against 392 |
| A report that is stuck in its mailbox is taken back. | G | It was a wrong guess: the reports were made after the buses had returned. |

## Results

These are `fresh.py`'s plans, on which no choice was made. Before this work, the seeds from 31000000 lost the same 19 plans as 0.8.0's figure has. "Now" includes the same day's other changes of the core.

| seeds | build | plans | lose | messages | of those plans, with a rare fault |
| --- | --- | --- | --- | --- | --- |
| from 50000000 | before | 3,962 | 15 | 607 | 3 |
| | now | 3,966 | 10 | 400 | 2 |
| from 60000000, with `--retention` | before | 2,000 | 5 | 441 | at least 1 |
| | now | 2,000 | 8 | 437 | 2 |

Neither difference is beyond chance. With `--timeline`, whose fit is finer and so harder, a build without the last three changes lost 15 of the first kind.

## What is still lost

**The goals of no loss beside a rare fault, and of none that only retention brings, are both missed.**

| plans | arithmetic, by `bound.py`, or the lead |
| --- | --- |
| 50000461, a power cycle; 50002335, reboots | They need 26 entries of time where 27 can be used, and 83 where 85 can. That leaves no time for a single notice or report. |
| 50002855, a power cycle | It needs 114 of 190. It was not traced. |
| Six more with reboots or cuts every 3,000 to 11,000 bit times, and 50002772 with flickers | The six need 45 to 70% of the usable time, so arithmetic does not excuse them. |
| The eight with retention | Each seed keeps all without it, though its swaps then come at other times. 60001061 has a cut every 34 ms, and loses over 150 messages before and now. Trace that one first. |
