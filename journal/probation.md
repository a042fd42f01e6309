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

## Left

- An entry can still be lost while a later one is accepted, in the era that ends: 29 of those 300 runs. The interface
  promises nothing of an entry that was not accepted, but `kestrel check` reports the hole. Holding the later message back
  would only turn its `accept` into `unknown`.
- A voter can also lose an entry by skipping its round, and the wait ends after 100 ms. Either leaves a narrower window.
