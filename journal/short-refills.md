# Short refills, and logs of many gaps

## The problem

[Chunks and reports](chunks-and-reports.md) left 22 of 3,953 fresh plans losing messages. Nearly all had a log of under 300 entries, and swaps 10 to 60 ms apart.
They also lost messages on 12 of 30 seeds of `lists-starve-the-refill-of-six`, where the old refill lost none.

About 25 losers were traced frame by frame. Two sets of plans then served to judge each change, both drawn by `fresh.py` from seed 100000 on:

| set | plans | fault repeats | first swap | computer away |
| --- | --- | --- | --- | --- |
| rare | 1,000 | 20,000 bit times apart or more, or power cycles | before 130,000 bit times | under 12 ms |
| frequent | 500 | under 10,000 bit times apart | before 350,000 | any time |

## Causes and cures

**Steering ate the chunks' time.** Six computers that keep rebooting had 40 to 85 gaps each, in 70 eras. Each restart made all report again, and each report made another holder cut in.
Reports and offers took up to 35% of the bus, and chunks under 8%. Steering now runs up a debt that the chunks' frames pay off, and waits while it is overdrawn and chunks flow.
That run then loses on 0 of 40 seeds. A credit of 8 in place of 16 did as well, and twice the price lost on 1. The two sets did not move.

**A frame that was taken back too late spoilt the next chunk.** The reader cleared its ring at a number that came twice. The sender's own reader did too, so it sent that chunk again and took back the next.
In one plan that repeated for 16 ms. The reader now overwrites the one frame, and leaves the rest to the checksum.

**The head start held back too little.** A snapshot, its rinse and a new era's lists took 4 to 20 ms of a refill of 15. With snapshots and lists waiting too, a head start for each disk and a quicker takeover, the rare set fell from 47 losers to 18.
For a long log the same did harm: the new computer was not yet a member at the next swap, so the group restarted. Kestrel-9 lost messages past the limit in two tests, and a sensor rejoined after 292 ms.
So they wait only if at most 400 entries are left. That is also why `snapshots-wait.patch` had lost.

**Each dead spell of the buses cost two reports,** or 7% of the chunks' time if they die every 3 ms. A disk whose own frame has gone unacknowledged no longer takes silence for a stop.
Of 40 seeds of `paced.py`'s plan 63526, 25 then lose messages where 29 did, most of them past the limit.

**Two holders offered each other the newest entries for ever,** on stock adapters. Each had once reported that it lacked the end of the log, and the other's table kept that for all later entries.
A report that holds entries up to the frontier now clears it. That was reasoned from the trace. The run itself no longer shows it, with or without the change, and no test fails without it.

**An old disk began 8 ms late.** It did not know that it was old, so a mend and a round of lists came first. A computer that lacks safe entries, in a group with at most f other disks, now takes its disk for lost.

| `slow-start-of-a-short-refill` | seeds of 120 that lose inside the limits | lost by seed 4 |
| --- | --- | --- |
| Before | 10 | 56 |
| The disk counts as lost | 7 | 24 |
| And takes a head start | 7 | 14 |
| And its mend waits | 2 | 0 |

The two that remain must copy 206 entries in 24 ms. The ideal takes 111 µs for each, and chunks 119.

**On slow stock adapters the head start doubled a rejoin,** from about 80 ms to 130 or more. It lasts 59 ms there, and chunks that go one a millisecond leave the bus idle for the snapshot anyway.
So a working group gives none if a reaction takes over four frames. Three computers had their disks replaced in turn, in 12 plans of 30 instants each, and every loss was past the limit.
With the head start 277 runs lost 18,268 messages, and without it 262 lost 15,947. Only logs of 150 ms did better with it.

## What gained nothing

| change | rare | frequent |
| --- | --- | --- |
| The cures for any length of log, on harder sets of 700 and 500 plans | 19 | 12 |
| Every disk reports where its log ends, once for each lost disk | 21 | 14 |
| That, with ever rarer repeats of a report, and an offer before every start | 19 | 20 |

The first of those cured three traced plans, and spoilt as many. As built, the two sets lose 23 and 9. The variants are in `experiments/refill/short-refill-variants.patch`.

## Not built

**Two holders in turn** would hide a slow sender's reaction. With 200 µs and three mailboxes the traces show the bus idle for 5 to 10% of a refill, so that is the most to gain. The last copies, which are what is lost, have one holder.

**Predicted streams.** An entry of these plans is 57 bits, of which its stream takes 4 or 5. A chunk must be read by itself and holds 10 to 20 entries of 7 to 30 streams, so little in it can be predicted.
A code by the streams' rates saves about one bit, or 2%. Knowing every stream would save 8%.

**Short positions** in chunks that follow on would save 27 bits in about 1,050, and leave a disk that has just started unable to read them.

## Results

These are `fresh.py`'s 4,004 seeds from 12000000, on which no choice was made.

| | plans | lose | of those, with faults 20,000 bit times apart or more | refuse | miss a deadline | rejoin late | remove late | restart needlessly |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 3,956 | 77 | 16 | 198 | 17 | 13 | 2 | 3 |
| Chunks and reports, as first built | 3,952 | 35 | 9 | 13 | 2 | 7 | 0 | 2 |
| With all of the above | 3,956 | 29 | 8 | 9 | 0 | 10 | 0 | 1 |

The goal was at most 20 plans, and none with so rare a fault. **Both are missed,** and the last step is within chance. With a link of 100 Mbit/s, none of 3,969 plans from seed 13000000 loses a message.

## What is still lost

`causes.py` divided the time of each of the 29, and three were traced further.

| fault | plans | cause |
| --- | --- | --- |
| A computer reboots every 3,000 to 12,000 bit times | 12 | A sync takes 5 ms, so up to 39% of the time goes to copies that a crash takes, and up to 27% to chunks that no new disk read. The ideal needs no sync. |
| Cuts and splits every 4,000 to 10,000 | 8 | A cut disk seldom hears a whole chunk. Its reports go unheard too, so the holder counts on copies that it never got. |
| A power cycle in a short refill | 6 | It takes the last 5 ms of copies, and the hellos after it 2 to 7 more. A node that had no log when the blank disk turned up gives no head start, so a founding's rinses come first. |
| Flickering buses, or a holder that keeps going bus-off, with slow software | 2 | Data, mends and restarts fill what is left of the bus. |
| A holder reboots every 40,000 | 1 | Reports and banners took a third as much time as the chunks, or more. |

**One stored run is worse than with the old refill.** `cuts-starve-the-refill-on-can-fd` loses on 43 of seeds 401 to 1200, against 7. In the one that was traced, the holder went on to second copies while the first new disk still had gaps that it had not heard of.
A sensor on that disk's side of the split acknowledges its reports, so they pass for told.

## Leads

[The next entry](copies-in-doubt.md) took up the first three.

- Count no copy on a disk that keeps missing chunks, while a steady disk lacks the entry too.
- Give the head start at nodes that have no log, if the refill is short.
- Let an offer hold the sensors' rinses back, as a chunk does. If the first chunk is late, they shut it out and the group restarts.
- Copy the end of an ended era last. Up to half of a short log is such entries, which were never accepted.
