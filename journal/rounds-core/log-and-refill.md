# Outcomes and the refill

**Problem.** The first core refilled a disk on one bus, one request at a time, newest first, and lost accepted messages
when disks were replaced in turn (`disk-refill-6`, `disk-refill-48`). A sender counted one range for each disk, so
restarts in turn left messages without an outcome (`unknown-at-shutdown`) or accepted them late (`slow-accept`).
Announcements named 16 bits of a position and were safe only by a timing argument.

Figures are from single runs of those cases and of campaigns, with `--trace`, while the ordering core was still changing.

## Who drives the refill

| option | |
| --- | --- |
| The disk that lacks entries asks for them. | It cannot know which have the fewest copies, and two such disks ask twice. Not built. |
| Every holder sends what it thinks is most needed. | Holders compete by identifier and not by need. Not built. |
| **The fullest disk sends,** from the others' inventories. | It sees the most of what is needed. A page serves every disk that lacks it. |

A sender assumes that its pages arrive, and a later inventory corrects it. It stores only what others lack of its own
disk, so its memory does not grow with the number of eras.

On Kestrel-9 the refill takes the bus to 96.5%; the rest is the reaction time inside rounds. `disk-refill-48` has 6,561
entries to copy, which takes about 9.5% of each bus. **So it holds only while everything else stays under about 87%.**
Accepted messages lost in that case, as each change went in:

| | lost |
| --- | --- |
| an inventory every 100 ms during a refill, 8 bits for a stream, 8-byte announcements from a holed disk | 1,665 |
| every 0.8 s, 4.7 bits, 5 bytes | 897 |
| the core's own load down by about a point | 417 |
| life-signs up again by half a point | 705 |
| life-signs down by two points | 0 |

Worked out and not built: 29-bit identifiers that carry 14 bits of data (3% more), leaving one of five announcements off
each bus (3%), and a better code for streams (1%).

That was not enough for other vehicles: see [Room for a refill](thrift.md).

## Accept within 50 ms

Syncing every 16 ms would cover a missed announcement, for 2.8% of the bus in place of 1.4%. So computers do that only
while f+1 or fewer are announcing. Asking for a missed announcement would need a wake at every sender.

| wrong guess | how it showed | now |
| --- | --- | --- |
| Halving the period is enough. | 51.9 ms on the fake wire: the sync before the switch was a whole period long. | The first hurried sync follows at once. |
| A group commit can keep its pace while computers restart. | Three crashes within one period lost delivered entries from every disk. | Everyone syncs on hearing that a computer has restarted. |
| f+1 copies of the message itself are enough. | One campaign run in 5,000 left a hole below an accepted message. | A message waits for earlier positions. |
| It can wait two periods for them. | Accepts were late behind a long hole. | It waits until 42 ms after its delivery. |

The last leaves a gap: an entry that stays on f disks for 42 ms, and then loses them, is a hole below accepted messages. See
[Probation](probation.md).

## Traffic that fed on itself

- A computer that lacked an inventory asked everyone, and everyone answered and synced. With nine computers the answers
  starved one another for good, and took 41% of the bus. A request now names whom it asks, and a computer answers once
  a period at most, or less often on a slow bus.
- With restarts every 40 ms the disks had dozens of holes, and inventories ahead of slow data took 21% of the bus. Bulk
  messages took 238 ms. Only the three newest ranges now go ahead: 10%, and 20 ms.

## Noticed and left

Kestrel-9 has room for about three frames a millisecond ahead of slow data, so a member fills a gap of about 30 entries
in the 12 ms that it is given. Asking each bus for half would double that. No promise needs it.
