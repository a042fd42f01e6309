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

## Left

Two computers are away for 60 to 250 ms, and the third holder crashes with a failing disk. The copy takes about as long as the absence did,
and the last two disks are replaced before it ends. Of 600 such runs:

| probation while entries are being copied | an `unknown`, with a hole or a restart | a rejoin over 200 ms |
| --- | --- | --- |
| 100 ms | 26 | 16 |
| **150 ms** | 9 | 18 |
| Without end (`experiments/probation-without-end.patch`) | 7, now with a restart that the checker calls needless | 53 |

The restarted computer must be a member within 200 ms, and a group with a quorum must not restart. So once the copy takes longer than that,
f lost disks take the only copies with them. Only senders that kept every payload until `accept` could supply them.

## Folded receipts

A sender that runs out of room folds its receipts into a run, and finds their positions in the log later. That path accepted a message as soon as f+1 disks had it,
even above a hole that was being mended. No campaign showed it: a script written for a planted bug did. Both paths now share one rule for how long to wait.
