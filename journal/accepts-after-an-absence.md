# Accepts after an absence

While only f disks can be written, nothing is accepted. A computer that returns must take a snapshot, fetch what has waited, sync and announce, all within the 50 ms of each message.
[The bug's entry](bugs/durability/accept-late-after-a-disk-returns.md) has the first tries.

## What can be done at all

For each failed run we took the bytes that waited and their deadlines, at 89 useful bits in 150 and with a sync of 5 ms. That gives the least share of the bus that any design needs.

| share that is needed | of 37 runs with `--kinds crash,sync_fail,disk_full --seed 905000000 --seeds 1000` | of 7 on Kestrel-9 |
| --- | --- | --- |
| over the whole bus | 11 | 3 |
| more than the vehicle's own data leaves | 8 | 0 |
| 45% or less | 18 | 4, late by 5 to 14 ms |

## Tried

| option | result | kept |
| --- | --- | --- |
| [Packed snapshots](packed-snapshots.md) | No fewer in whole runs. | only long ones |
| A computer pleads and is served at once, while a disk is failing. | 41 to 37 of those 1,000, and none new. But the aimed `questions-starve-the-refill` has 481 breaches for 429. | [no](../experiments/membership/README.md) |
| Pages of 24 entries, so that the oldest are synced first. | It cures four shrunk runs, but 37 become 38. One stored run has 36 late accepts in place of 22. | [no](../experiments/membership/README.md) |
| Slower data waits while a needed disk fetches. | 3 to 5 ms sooner, which cured 1 of 12. | no |
| Only a disk that lacked a page announces it. | No change. | no |

Short pages help the oldest message, and each costs a head, a sync and an announcement that the youngest then waits for. A shrunk run shows only the first.

## Not built

Fetching before the snapshot leaves the sum of snapshot, backlog and sync as it is. It would save only the runs whose oldest message falls due first, about 0.05% to 0.09% of Kestrel-9's.
It needs a checked head in the snapshot, with the era and the anchor's position, and a mender and announcements that work without a log.

A run in which nothing was accepted for 3.6 s had only one writable disk for that long, so no design could accept.
