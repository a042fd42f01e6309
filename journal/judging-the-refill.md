# Judging the refill

## The problem

Three clauses speak of what the disks hold: scarce messages, the pace of a replaced disk, and how long a disk counts as lost. The checker saw the disks only at the end of a run.
Its ideal refill counted entries, had no allowances, and called a run inside the limit as long as one ideal copy was left, which is not the written limit.

## Options

| option | result |
| --- | --- |
| Work the stretches out from the ideal refill alone | Not built. It needs nothing from the nodes, but a refill that goes ahead of other classes ends a stretch sooner than the ideal one, so this would excuse deadlines that the promise does not. It cannot judge the pace at all. |
| Read the protocol's own `short_of_copies` and `to_refill` | Not built. The protocol would be writing its own excuse. |
| Record every write and sync | Not built. That is some hundreds of lines a second for each computer, in runs that have no disk fault. |
| **Record only what a computer gains or loses other than by delivering it** | Chosen. The reports come from the disk log, below the protocol, and a run without faults has almost none. |

The checker keeps the log as ranges of positions, indexed by who holds them really and ideally. A question then costs as much as there are different sets of holders, whatever the number of eras.
A computer lists its whole disk at each start, which would make a record grow with the square of the restarts, so only the difference from its last list is stored.

A `scarce` line needs its end at its start, and the record is only appended to. So the stretches have chunks of their own, and `history` merges them in.

## The allowances

They are fitted to the frames that one event added on eleven example vehicles, in bit times, without lists and pages.

| | six-nodes | hot-senders | nodes-64 | small-frames | streams-1000 |
| --- | --- | --- | --- | --- | --- |
| rejoin, measured | 3,090 | 6,970 | 8,390 | 9,160 | 18,700 |
| rejoin, allowed | 3,460 | 7,160 | 8,820 | 8,560 | 25,160 |
| restart, measured | 11,800 | 20,270 | 21,810 | 20,280 | 20,240 |
| restart, allowed | 12,800 | 21,800 | 23,400 | 21,800 | 21,800 |

A removal added 180 to 370 bit times of vouches and 280 of banners.

## What it changed

With the protocol unchanged, eight pinned runs stopped failing, since all their late messages were of unprotected classes in scarce stretches, and three kept fewer breaches.
Three runs in which the group never restarts now also break the refill's pace.

## What it costs

Checking ten faultless seconds of Kestrel-9 takes 624 million instructions, against 611 million. With a power cycle every 90 ms and a disk that is never whole, checking 20 s takes 0.10 s and 80 s takes 0.35 s.
With a computer that drops out ten times a second, they take 0.30 s and 1.17 s.

That first run also showed that the checker had always kept 64 kB for each era, for two blocks of hashes. They now have room only for the positions in use, and 889 eras take 22 MB in all, against 75 MB.

## A wrong guess

The disks' reports first came last within their instant. The first view is delivered at time 0, which is also the time of every boot, so the empty first list wiped it out, and position 0 looked scarce.
