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

## What Kestrel-9's failing runs wait for

Of 4,000 runs from seed 870000000, 26 fail: 11 by a removal, 6 by a rejoin and 9 by an accept. All nine were traced. W is the stretch of the log that the returning disk lacks.

| seed, less 870000000 | W in ms, about | besides the pages, it waits for |
| --- | --- | --- |
| 1519 | 310 | |
| 172, 2853 | 45 | a snapshot of 15 ms |
| 2480 | 45 | its plea, since its computer keeps failing during a refill |
| 3470 | 40 | a snapshot of 13 ms |
| 3620 | 35 | its plea for 15 ms, behind another node's snapshot |
| 1131, 2141 | 20 to 25 | a snapshot |
| 3541 | 5 | a snapshot of 20 ms beside a surge |

Attitude, control and the protocol take 49% of the bus, and never yield. So the 45 ms before the sync have 23 for copies, and each millisecond of the log needs at least 0.6.
**No design on the buses can keep the promise with a W over 38 ms,** even with no snapshot, and with telemetry and bulk stopped. That is five of the nine, or 0.12% of all runs.

Ours gets 40% of the bus, so it copies half a millisecond of the log in each. With a snapshot of S ms, the youngest message that is copied needs S + 2W + 6 ≤ 50, so W ≤ 14.

## Fetching before the snapshot

**On the buses it gains nothing, and was not built.** A disk without a log keeps no live entry, and pages come half as fast as the log grows, so it never catches up without a snapshot.
The messages just after the anchor wait for the snapshot and all the pages, in whichever order those go. That is the inequality above, and it is already the tightest. A later anchor only makes W longer.

**On a cross-link it cures nearly all,** since the link outruns the log. While some disk fails, a map says how far the era is safe and where it has come to. That is all that an announcement needs.
It still means "safe already, or synced here". A map gives no log and no vote, and does not show the plan: only an anchor or a banner on the buses lets the computer speak there.
On Kestrel-9 with 100 Mbit/s, 2 of 400 runs with `--kinds crash,sync_fail,disk_full --seed 873000000` have a late accept, for 14. A datagram's head grows by 20 bytes.

## A second round on the buses

Each row is one switch of [`experiments/load`](../experiments/load/README.md). The first figure counts late runs among 33, which are three shrunk inputs and ten kin of each. The second counts them among 900 whole runs of those kinds from seed 872000000.

| change | of 33 | of 900 | kept |
| --- | --- | --- | --- |
| none | 24 | 74 | |
| **Snapshots hurry while any disk fails.** Before, that waited until a failing disk had spoken again after the dead computer's removal. | 17 | 70 | yes |
| A needed computer's plea is served at once, by the next server if its own has pleaded. | 22 | 70, with the row above | no |
| Every computer's snapshot hurries. | 9 | | no |
| Counts are packed in every snapshot. | 18 | | no |
| Pages of 24 entries. | 21 | | no |
| A disk that is ahead of the frontier announces less. | 24 | | no |
| Syncs go back to back while a disk fails. | 28 | | no |
| The first four, with pages of 32. | 5 | 68 | no: it moves every rejoin for two runs |
| Joiners and pages go ahead of telemetry. | 6 | | no |
| All of them, but for the third. | 0 | 9 of 300, for 17 | no: 16 of those 300 miss deadlines, for 2 |

Only the last row passes all 33, and it trades one promise for another. It also cures the accepts of only two of the nine whole runs above. The next thing to try is to let just the first 25 ms of a short backlog go ahead of telemetry,
which needs a second identifier for each computer's snapshots and pages. By the last row, that could win 0.05% of Kestrel-9's runs.

A run in which nothing was accepted for 3.6 s had only one writable disk for that long, so no design could accept.

## Slow disks

With syncs of 49 ms, a message has 1 ms to reach a sync and be announced by f + 1 disks. That takes a sync and three frames of 90 bits for each delivery, and from 50 ms on nothing helps. It was left as it is.
