# When a restarted computer gets its vote back

**Problem.** A delivered entry that was not yet accepted could be lost from every disk. No campaign showed it, so 300
runs of Kestrel-9 were aimed at it: two computers are away and return, a third crashes before its sync, and 13 to 90 ms
after its restart the other two disks are replaced. In 31 the era went on, and members' messages ended `unknown`. That
breaks No silent failure.

| option | |
| --- | --- |
| Copy sooner. | It only narrows the window. Not built. |
| Senders keep their payloads until `accept`, and can supply them again. | It needs 8 to 256 more bytes for each open message and new frames from every node, and saves no view. Not built. |
| A sender that finds its message lost leaves the view. | That excludes a correct member to excuse an outcome. Not built. |
| **The restarted computer stays out until the recent log is on f+1 disks.** | 1 in 300, for another reason. On six nodes, 3 became 0. |

A crash is the usual way for a voter to lose an entry, so no majority then lacks it. If the last holders go, the quorum goes
with them, and the hole comes with a restart of the group. In 2,500 campaign seeds 135 runs failed before, and 132 after.

The others sync as soon as they hear the newcomer, so the wait usually ends within the 12 ms for which it listens anyway.

## Holes below accepted messages

A wider family (absences of 3 to 60 ms, a failing sync, disks lost up to 110 ms later) left a hole in 51 of 400 runs, and an `unknown` in 15.

| option | holes | `unknown` | |
| --- | --- | --- | --- |
| Senders wait for the last 165 ms, all of which is copied ahead of slow data. | 13 | 13 | Twice as many runs missed a deadline. |
| **Holders announce that they are mending, and probation ignores a stale first snapshot.** | 2 of 300 | 2 of 300 | |

The wrong guess was that probation's window was too short. Its first snapshot came from a voter that had been paused, so it watched the wrong entries.

## A voter that skips its round

A voter that is cut off before the commit comes back to a snapshot many rounds on, and cannot tell whether its vote won.

| option | |
| --- | --- |
| It abstains until the entry is safe. | A moving cut would then stop a group that has a majority. Not built. |
| The snapshot says which rounds needed an election. | It settles only first ballots, and such faults bring elections. Not built. |
| **It keeps the entries, and its inventory names the digest that they lead to.** | Whoever voted in the next round knows that digest, and says so. |

**Wrong guess.** We took this for the cause of all 6 holes in 1,200 aimed runs. It was one's. One came with a needless restart. In the other four,
either a disk's own announcement overtook the hole before anybody said "mending", or probation ended in the middle of the copy. With those
mended, 5,000 fresh runs left 2 holes. In both the group stood still for 100 ms, and probation ran out meanwhile.
Since every announcement now vouches for what is below it, a sender no longer waits 42 ms on suspicion.

## How long probation may last

Two computers are away for 60 to 250 ms, and the third holder crashes with a failing disk. The copy takes about as long as the absence did,
and the last two disks are replaced before it ends. Of 600 such runs:

| probation while entries are being copied | an `unknown`, with a hole or a restart | a rejoin over 200 ms |
| --- | --- | --- |
| 100 ms | 26 | 16 |
| **150 ms** | 9 | 18 |
| Without end (`experiments/probation-without-end.patch`) | 7, now with a restart that the checker calls needless | 53 |

## The family, and its neighbours

Kestrel-9, `six-nodes`, `nodes-3`, `hot-senders` and `loop-rates`. f computers are paused, cut off or down. Up to 60 ms after they
return a further one may crash, and up to 220 ms after that the other f disks are replaced. Runs with a hole or a needless `unknown`, of 1,500 each:

| the further computer | away for 3 to 60 ms | for 60 to 250 ms |
| --- | --- | --- |
| does not crash | 0 | 0 |
| crashes | 0 | 0, and 1 of 1,000 before |
| crashes, and could sync nothing since the others left | 0 | 64 |

That one run stood still for 180 ms, because the snapshot that two returning voters needed [starved](standstills.md), and its probation ran out meanwhile.
Stopping probation's clock would only have made the rejoin late. Letting the snapshot past hold-back cut the standstill to 50 ms, and
letting it outrank asks, which we kept, to 20.

None of the 64 was away for under 135 ms, or lost its disks before probation had run its 150 ms. Eight runs of that cell rejoin late.

## What no protocol can keep

`refill.never-on-three-disks` in the known failures. On Kestrel-9 two computers are away for a second, while a third cannot sync.

1. That is within the bound, so all 6,000 messages must be taken and delivered. They reach two disks, and the third computer's memory.
2. The two return. The third crashes 50 ms later, and must be a member again within 200 ms.
3. Then the two disks are replaced, which is f. The quorum stands, so the group may not restart and no member may leave.
4. The messages took 650 ms of a bus. In those 260 ms the application leaves both buses 182 ms, even to a protocol without overhead. So over
   4,000 are on no disk. `accept` and `refuse` would be false, and a member may not be told `unknown`. Later messages must be accepted, above a hole.

A protocol without overhead could survive an absence of 215 to 280 ms. Ours survives 135.

| cure | why not |
| --- | --- |
| The copy goes ahead of all slow data. | It costs deadlines within the bound. With no data at all on either bus, an absence of 0.8 s still beats it. |
| The restarted computer is a member on time, but has no vote until the copy ends. | The group then restarts although it has a quorum. |
| Senders keep their payloads until `accept`. | That is up to 48 kB a second, and nothing limits the absence. The messages of the two computers that lose their disks, and the views, would still be gone. |
| Senders say `unknown` while most disks cannot be reached or written, as they may. | Every such spell would end thousands of messages `unknown` that are now accepted, and the hole would stay. |
| Senders refuse while fewer than f+1 disks can be written. | That breaks Timeliness in every such spell, to spare the few that go on to lose f disks. |

After its crash the third disk is just what an `old` one is, and with it f+1 are lost or old at once. The promises do not say so, and neither does the checker.

## Folded receipts

A sender that runs out of room folds its receipts into a run, and finds their positions in the log later. That path accepted a message as soon as f+1 disks had it,
even above a hole that was being mended. No campaign showed it: a script written for a planted bug did. Both paths now share one rule for how long to wait.
