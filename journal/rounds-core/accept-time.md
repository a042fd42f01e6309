# Accept within 50 ms when disks fail

**Problem.** `accept-time` failed in 28 of 8,000 campaign runs, and in 41 of 1,500 with `--within-bound`. Shrinking some 80 of them showed four kinds.

| kind | what happens | now |
| --- | --- | --- |
| A lazy sync | A disk works for 15 to 33 ms after a delivery and then fails, before its sync. | Cured. |
| A needed disk has a small hole | Its inventory waited out a 33 ms rest, and the newest entries were copied first. | Cured. |
| A needed disk has been away | One disk fails while another returns. | Left. |
| A slow bus | At 125 and 250 kbit/s a rejoin's asks, snapshots and time frames keep announcements off the bus for 25 to 45 ms. | Mostly cured: see [What is still late](what-is-still-late.md). |

## Options

The shares of the bus are worked out, and the results measured.

| option | bus, Kestrel-9 | result |
| --- | --- | --- |
| Sync back to back and announce once a period (an earlier study) | 1.4% | 6 of 10 seeds, and no gain on fresh ones |
| And a period of 10 ms (the same study) | 4.6% | 7 of 10 |
| **Sync every 8 ms. A failing disk says so twice, with what it had synced, and the others then announce every sync.** | 1.4%, and 4.5% while a disk fails | 41 to 27 within the bound |
| **And a needed disk tells of a new hole at once, gets the oldest entries first, and announces each page** | the same | 20 within the bound. Both together: 25 to 19 in 8,000 ordinary runs |

**Wrong guess.** The first change cured most of the shrunk runs, and the count of ordinary failures did not move. Shrinking had removed
the traffic that makes the third and fourth kinds.

## Why a disk that has been away can be too late

Let it return at R while only f others can be written. A message delivered at R − 35 ms is due at R + 15 ms, and everything older at R + 50 ms.
Kestrel-9 orders 6 entries a millisecond and can copy about 5. So after an absence of 50 ms or more the copy alone outlasts the limit.
Since an accept waits for earlier entries, the real limit is what can be copied in about 5 ms. Accepting sooner would leave holes below accepted messages.

## Holes below accepted messages

In 1,200 runs of Kestrel-9 aimed at it (see [Probation](probation.md)), 7 left a hole and 5 an `unknown`.

- A disk that was back but had not yet sent its inventory passed for a holder, so its entries lost their priority for good. An entry is now awaited
  until announcements have shown it on f+1 disks, which also replaced a periodic review.
- Only holders told of a hole, so their loss ended the wait. Now every computer does.
- A hole was seen to be overtaken only if the newest announcement's end was safe, which it seldom is.

Announcing a hole at once, between syncs, cured none and was dropped. That leaves 5 and 4. [Probation](probation.md#a-voter-that-skips-its-round) has their causes.

## Thrift and coarse stamps

Messages that took 21 ms of a 50 ms deadline were flagged late: their stamp stood for 30 ms, and an objection sent them on a detour.

| option | failed runs of 8,000 |
| --- | --- |
| No thrift, as in the earlier study, where it cured 6 of 7 seeds | 167, against 150 with it |
| **Such a message takes one bus with a fine stamp, for 20 bits more.** | It cures the three runs that shrank to this kind. |

## A parcel that comes twice

A sender that was told of a stop asked again for its outcomes, at a higher priority. The same page came, and its first frame was taken for a
repeat of the one that it had dropped. Other senders' pages then kept it waiting, and 87 messages ended `unknown`.
