# Copies that were counted on, and did not exist

## The problem

After [short refills](short-refills.md), 29 of 3,956 fresh plans lost messages, and `cuts-starve-the-refill-on-can-fd` lost on 43 of 800 seeds where the old refill lost on 7.
About 40 losers were traced, by what the holder chose and what each disk then got. In many the bus had time enough, and the holder spent it on second copies.

Each change was judged on earlier losers, drawn again with the first swap moved by up to 7%. About a third of those lose again, so a few hundred plans show what would take 20,000 fresh ones.
That favours any change, since the sets were chosen where the old code was weak. Only the fresh plans at the end are a fair measure.

## Causes and cures

**A list outlived its disk.** The first guess was that the holder counted on chunks that a cut disk had missed. Doubting those changed nothing: 16 of 400 seeds still lost.
The blank notice had gone out during a split. So the holder kept the list of the old disk, and ignored every reported gap that began where that list had a hole. A list that a report has contradicted now counts for nothing, and a report of an empty disk serves as the notice.

| `cuts-starve-the-refill-on-can-fd` | seeds of 400 that lose |
| --- | --- |
| Neither cure, but all those of the next table | 26 |
| The report is a notice | 10 |
| The list counts for nothing | 2 |
| Both | 1 |

**Hundreds of gaps hid the last copies.** A disk that is cut off every few ms gets one chunk in three, and so has hundreds of gaps. They filled the table, which then dropped its far end. Its list was cut short too, which wiped what was known beyond the cut.
That far end was the one long range with a single copy. The holder filled small gaps for a second, and up to 2,000 messages were lost. This is the only cause that grows with the log.
A full table now merges its least scarce spans, and nothing beyond the end of a list is counted on. Three such plans lost in 15 of 18 draws, and now in none.

**The old disk goes next.** With three disks that each had the only copy of something, the holder took the oldest entries first. Half of those were safe on a new disk. Entries that no new disk has now count as scarcer.

**A gap between eras denied the next era.** A frame has no room for both ends, so such a report took in all of the later era. After a power cycle every disk then seemed to lack the newest era, and it took 3 to 6 ms of offers and reports to undo that.
The report now has the last 8 to 20 bits of the end, which a reader's own disk places.

**Rinses shut out the first chunk.** A node without a log gave no head start, and an offer did not hold rinses back as a chunk does. A short refill also outlasted its head start, and then met a snapshot and lists.

| change | set | plans | lose without it | with it |
| --- | --- | --- | --- | --- |
| The stale list, the digits and the head start without a log, together | all 29 losers | 560 | 221 | 161 |
| A holder does not wait to hear who has the hole between two eras | power cycles | 400 | 95 | 84 |
| A short refill keeps its head start | power cycles | 400 | 84 | 66 |
| Chunks for a disk that keeps missing them are shorter | cuts, splits and one computer's reboots | 306 | 94 | 74 |
| What no new disk has goes first | all | 472 | 128 | 117 |
| Presumed copies of an unsteady disk are in doubt | cuts, splits and reboots | 448 | 112 | 107 |
| So is what a computer may have missed as it restarted | the same | 448 | 111 | 107 |
| A bystander's report tells its whole disk | the same | 448 | 111 | 107 |

The last three are within chance. Each cures a traced plan, and costs no frame.

## What was not kept

`experiments/refill/doubt-variants.patch` has these.

| change | result |
| --- | --- |
| Reports on a silent bus cost nothing | 107 against 114 of 448, which is chance. |
| A report begins at an earlier gap if there is room | 160 against 154 of 561. |
| A disk tells again when a chunk does not name it | 107 against 104 of 448. |
| The reader keeps the frames before a stale one | No gain, and it lost more chunks after a gap. |
| A holder resumes a chunk that was broken off, a missed chunk makes all its copies suspect, and reports made in a silence are made again | 94 against 87 of 306, together. |
| No holder ever waits to hear who has a hole between eras | On `forgetful-voter`, 30 of 72 seeds rejoin late, against 8. Futile chunks slow a carry on that slow bus. So this holds only while a disk is lost. |

## Replies starved a refill

After 26 restarts, six replicas' fetches took 98% of the spare time for over a second. Any node's question makes it the turn of all, which forgives the debt.
A computer's own survey of closed holes asked without waiting for the budget, and so did a node that told its choice of streams. The survey now waits, and a choice opens no turn.
That run's slowest refill fell from 1,616 to 424 ms. Its replicas are still slow to come into step.

## Results

These are `fresh.py`'s 4,004 seeds from 31000000, on which no choice was made. The last row is commit 1a8d1f1b, which has other changes of the core too.

| | plans | lose | of those, with faults 20,000 bit times apart or more | refuse | miss a deadline | rejoin late | remove late | restart needlessly |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 3,956 | 75 | 20 | 193 | 15 | 8 | 1 | 0 |
| Now | 3,956 | 19 | 4 | 8 | 1 | 5 | 2 | 2 |

The goal was at most 20 plans, and none with so rare a fault. **The second is missed,** and the first is met only within chance: on the seeds of the last entry, a build without the last two changes lost 23.

With a link of 100 Mbit/s, none of 3,991 plans from seed 32000000 loses a message. A disk that is replaced after ten minutes of Kestrel-9 is then whole in 2.74 s, and no message is late. That is the same with a process for each node.
After one minute of log, with the link cut halfway, the buses finish the refill in 93 s. `cuts-starve-the-refill-on-can-fd` loses on none of seeds 401 to 1200.

## What is still lost

`causes.py` divided the time of each of the 19. None was traced frame by frame.

| fault | plans | where the time went |
| --- | --- | --- |
| A computer reboots every 3,000 to 9,000 bit times | 6 | Up to 42% to copies that a crash took before their sync, and up to 35% to chunks that no new disk read. |
| Cuts or bus-off every 3,000 to 17,000 | 8 | To a dead bus, broken chunks, reports and rejoins. First copies had a third of it at most. |
| Both buses die every 5,000 | 1 | Data fills all that is left of the bus. |
| A power cycle in a refill of under 70 entries | 2 | To the outage, and the hellos and reports after it. |
| A cut every 40,000, and a split every 52,000 | 2 | 35% to second copies in the first. To data, rejoins and questions in the second. |

One earlier loser, seed 12002081, loses in every draw. The power fails 8 ms after the first swap, before any copy has been synced, and the last disk goes 3 ms after it returns.

## Leads

- While the buses keep dying, a refill can get no time at all, although the checker's ideal gets some. Data would have to give way before anything is scarce.
- A restart of the group after 140 ms takes about 18 ms from a refill that has no slack.
