# What grows in a long run

A stress test found three costs that grew with a run's length: [a computer's start](bugs/storage/long-retention-stalls-every-restarted-computer.md),
[a failing disk](bugs/hosting/failing-disk-slows-the-run-without-bound.md) and [the checker's memory](bugs/checking/retention-makes-the-bus-grow-in-memory.md).
[A later entry](bounded-records.md) bounds the record, replaces the checker's temporary file, and tests the counters in whole vehicles.

## A start on a long log

A start synced every segment and read every summary. With a retention limit, the first seal then read every byte, for the views.

| option | why it won or lost |
| --- | --- |
| Read the views a few segments at a time, and store nothing. | A computer that restarts more often than that takes would never drop anything. It is kept for logs of earlier releases. |
| Put the views in every summary. | A start would still open every file. Every sealed segment would change size, and with that the byte at which each stored `old` fault cuts. |
| An index file beside the segments. | It goes stale when a disk is cut back or a backup is unpacked over it, and needs a sync of its own. |
| A catalogue in every 65th summary. | Chosen. It is cut back with the log, has a block's checksum, and may be lost at no cost but time. Logs of under 65 segments have the same bytes as before. |

Only the last was built. The table gives milliseconds to open a disk and find its retention limit, in single runs on a busy machine.
The folder was in memory, and each segment had only 30 entries. With full segments the old code needs a further 0.8 ms for each, which is two minutes for the last row, and the new code at most 0.1 s in all.

| segments | before | after | after, on a log with no catalogues yet |
| --- | --- | --- | --- |
| 4 (a minute of `six-nodes`) | 1.5 | 0.8 | |
| 5,000 (a day) | 194 | 13 | |
| 150,000 (a month) | 6,178 | 322 | 3,040 |

The aim was the same time in every row, and this misses it. What is left is listing the folder, and an index entry for each segment.
The list is how a deleted segment is kept from counting as a copy. It is also made every 4 s, and takes 80 ms for a month. Larger segments would shrink both.

A catalogue cannot know that a segment was cut while the computer was off, which a start used to see at once. Asking for each file's size would have brought back a system call for each.
So the summaries are compared afterwards, 512 before each list of the disk. That covers two hours of log before the first list, and a month in 20 minutes.

Two more costs of the same kind went with it. Finding damage read every summary again, and now reads the catalogues. Each read of an old block searched all later segments, and now one search serves a segment.

## A failing disk

In 15 s with `sync_fail`, `six-nodes` now writes 202 MB, three times what it writes in 5 s. Before, 10 s wrote 1.2 GB and 30 s wrote 11 GB.
Most of the rest is the 64 KiB by which a segment's file is grown for each attempt.

Limiting every batch after a failure was the first idea. The first good sync would then save only part of the backlog, while the stack takes it to have saved all.

Bounding the backlog has a price, since what was in memory had been a spare copy. In these runs of `six-nodes`, which has f = 1, `fc-c`'s syncs fail from 1 s to 61 s.

| what follows | unbounded | bounded at about 40 s |
| --- | --- | --- |
| `fc-a` crashes at 61.01 s. | no refusal | no refusal |
| `fc-a`'s disk is replaced at 61.1 s. | no refusal | The forgotten entries are scarce, and 75,837 messages give way and are refused. Every promise holds. |
| Both other disks are replaced, at 62 and 64 s, which is past the stated limits. | nothing is lost | 102,983 accepted messages are lost |

Any bound has that price after a long enough failure. Each further minute of `kLongestBacklog` would cost 10 MB.

## The checker

Its hashes moved to a temporary file. Memory grew by 14 KiB a second between 30 and 130 s with a week's retention, and by 16 without.
Each folded block of 4,096 positions still keeps about 100 bytes twice, or some 30 MB a day on `six-nodes`.
With a retention limit, the last 2¹⁹ positions of each era are never folded, so each restart of the group leaves up to 8 MiB in that file.

## Counters and limits

These were found by reading, and none had shown in a run.

| what | fix | test |
| --- | --- | --- |
| A paced run that fell ever further behind kept a map node for each 0.1 ms of lag. | Bins widen past 0.1 s, to at most 0.2%. The worst lag stays exact. | `Lags.ThatGrowForADayTakeLittleRoom` |
| Files refused times over 11.6 days, past which a double lacks nanoseconds. | A scenario's times and the retention time may be three years, in whole microseconds. Periods and deadlines keep the old limit, since the analysis multiplies them. | `ScenarioFile.TimesOfYearsAreReadAndWrittenToTheMicrosecond` |
| A stream's message number wrapped at 2³². | The record and the checker have 64 bits. The record already stored 64-bit differences, so its format is the same. The stack only compares numbers for equality, so it and the programs keep 32 bits, and no signature changes. | `Record.GivesBackMessageNumbersPast32Bits`, `MessageNumber.MayPass32BitsWhileAnEarlierMessageIsOpen`, `MessageNumbers.GoOnPastEachWrapWithOutcomesFromBeforeIt` |
| A node's 65,536th launch got the serial 0, which means that no launcher started it. | It skips 0. | None |

No test runs a whole vehicle across the wrap of a message number.

## An hour under faults

`six-nodes` ran for 3,600 s with 2,400 s of retention, 17 power cycles, a crash of the leader every 97 s, and a minute of `sync_fail`. It peaked at 37 MB, and its disks ended with about 146 segments.
Every promise held except Timeliness, which first broke when the leader crashed during that minute. A short run of those two faults breaks it in just the same way without these changes: an accept waits for a computer that has been away.
