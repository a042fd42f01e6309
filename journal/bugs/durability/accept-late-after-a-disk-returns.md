# accept-late-after-a-disk-returns (open)

**Found by** the campaign: 39 of 20,000 runs from seed 81000000. Also `case.accept-late-after-restart`, `campaign.seed-140`, `case.questions-starve-the-refill` and
`refill.never-on-three-disks`.

**How it shows.** All 39 were shrunk, and their frames traced. In 38, more than f disks are away or failing, and then a computer returns as the (f+1)th. The other is a full bus of 250 kbit/s with nine
computers and no fault, where the announcements come 2 ms late.

**Cause.** The computer needs a snapshot, all the entries that have waited, a sync and an announcement. A message that was delivered 35 ms before the return has 15 ms for that, since three syncs then fit
into its own 50. It is accepted only with all before it. On a light bus the steps take 10 ms without any entries. On a full one a plea may wait for 24 ms, and a snapshot may take 20.

**What no system can do.** Only the bus can bring the entries, and eight bytes take 114 bit times or more. Every waiting message is due 50 ms after the return at the latest, which leaves 45 before the sync.

| input | payloads that wait, in ms of the whole channel |
| --- | --- |
| `refill.never-on-three-disks` | a second of Kestrel-9's log, several hundred |
| `case.questions-starve-the-refill` | 100 |
| `case.accept-late-after-restart` | 67 |
| seeds 81001238, 81004343, 81014829, 81015137, 81019892 | 45 to 87 |
| `campaign.seed-140` | 40, which leaves no time for the data that has deadlines of its own |

Identifiers could carry a few more bits, which does not halve those. The other seeds have 6 to 39 ms, and arithmetic does not rule them out.

**Kept.** The sync of a fetched page begins at once, beside any that is under way, on a disk that can overlap them. That cures 7 of the shrunk runs, which only just fail, and hardly any whole one.
Its test is `Rush.BeginsASyncBesideTheOneUnderWayOnlyOnADiskThatCan`.

**Tried.** On `kestrel campaign --kinds crash,sync_fail,disk_full --seeds 1500 --seed 51000000`:

| change | runs with a late accept | with a missed deadline |
| --- | --- | --- |
| none further | 78 | 39 |
| while a disk fails, a computer's plea and its snapshot wait for no gap | 75 | 43 |
| that, and pages that begin at 1,500 bit times and double | 71 | 42 |
| that, from 2,500 | 74 | 38 |
| that, from 1,000, and treble | 75 | 41 |

A first page of just the entries that are over 30 ms old took 46 in 1,000 to 45. None was kept: the gains are within the noise, and the early snapshots cost deadlines.

Later tries, and the share of the bus that each late accept would need, are in [accepts-after-an-absence](../../accepts-after-an-absence.md).

**Wrong guess.** The shrunk runs are mostly late by under 2 ms, so small savings seemed enough. But shrinking shortens each fault until the run only just fails. Whole runs are late by up to 160 ms.

**Not tried.** Accepting a message before older ones are safe, which would let a stream's accepted messages have gaps. Pages and snapshots above prompt data, which would break its proofs.
