# Stock adapters

**Question.** Can the same core keep its promises on one cable, with adapters that cannot abort and answer in 0.1 to 4 ms?

**Decision.** `can::OneAtATime` gives the core its mailboxes in software, and `deploy/stock_timing.cpp` counts its timeouts in round trips. `core::OnStockAdapter` holds most of the
rules that only such adapters need, so other firmware does not carry them. A second protocol would have needed its own argument for safety.

## What each step gained

These are runs of `campaign --stock` that broke any promise, on seeds from 1, which were used for tuning.

| step | failed |
| --- | --- |
| Timeouts alone. | 16 of 300 |
| Slow frames wait once the bus has been busy for half a beat, and each node is called twice. | 42 of 1,500 |
| Time frames are dropped in a jam, shy computers take turns, and the checker reads misled and bus-off nodes as [the manual](../docs/stock-adapters.md#what-changes) says. | 44 of 2,500 |
| No beats in a jam, data waits while the log is crowded, members share a burst, and the idlest computer has the first seat. | 29 of 2,500 |

Without the sharing of bursts 4 more of those 2,500 failed, and without the order of seats 11 more.

A first campaign on 5,000 fresh seeds from 100,001 failed 47 runs. In one, every node sent the same rinse, so that none acknowledged it and the vehicle never started.
Computers now always rinse with their seat's frames. Before that cure, the example vehicle failed 21 of 2,000 runs.

On 5,000 more fresh seeds from 300,001, 59 runs then failed. None broke Agreement or Durability. Nineteen broke another promise that should always hold: twelve by a needless restart or `unknown`,
and seven by a slow rejoin or refill. The goal was none. Membership or Timeliness broke in 46, against a goal of at most 50.

## The failures by cause

Seeds 1 to 15,000 had 142 failed runs, and about 48 of them broke a promise that should always hold. They were shrunk, and most of those 48 were traced.

| cause | cure | without it |
| --- | --- | --- |
| Every computer vouched for every beat. That took a sixth of a page server's adapter, and put vouches on both sides of a fork. | Only a majority beats at once: `group/spares.hpp`. | 9 more |
| A sender whose frames all failed made burst after burst, so no era was founded. After an outage, adapters came back one by one with different logs. | Knocks and growing pauses: `bus/comeback.hpp`. | 3 more |
| Two computers against two probed for four stalls. | Probes go to a place where another fork is known, and equal prints end them. | 2 more |
| All vouched as a babble ended. | They are shy after it, in turn. | 2 more |
| On a slow bus the rinses outlasted a stall. [One vehicle never started](bugs/order/first-view-never-comes.md). | The log is nudged on meanwhile. | 1 more |
| A computer without a log founded an era just before a carry. | It waits while questions are asked. | 1 more |
| All rejoined nodes asked one computer for their outcomes. | Each begins with another. | 1 more |
| Senders summed up another log, and the carrier ran out of questions. | The second question is for all. | as many, but 1 shrunk run restarts |
| Computers that had been bus-off heard no vouch while they were shy. | One that has beaten repeats its vouch each beat. | 2 fewer, but 1 shrunk run restarts |
| A round of lists came before a silent server was given up, so a lost page was never asked for again. | Rounds follow the adapters' pace. | 1 stored run fails |

The last column takes each cure away by itself, and counts runs that break such a promise among 58 seeds that had done so on some build. With all cures, 12 did. A difference of one or two can be chance.
With 20 outages of 60 ms on the example, restarts fell from 2 to 0 and exclusions from 23 to 0. The changes to the carry also apply with gates. With an earlier form of them, 20 of 2,000 default seeds failed, against 22, and none was new.

**On 5,000 fresh seeds from 700,001, 33 runs failed. Six broke a promise that should always hold, against a goal of none, and 30 another, against at most 50.** Of the six, four are slow transfers, one is a
refusal beside a replaced and a full disk, and one a restart that came too late. Slightly earlier builds had 6 and 25 in 5,000 seeds from 20,001, and 11 and 70 in 7,000 from 30,001 and 40,001. So the second goal has little room.

Spares have a price. The adversary's worst delivery on the example rose from 16.1 to 20.9 ms, against a deadline of 30. Two vehicles of 45 and 57 nodes in 7,000 now miss a deadline at their start, by 4 and 0.02 ms.

## Wrong guesses

- A spare that waited its turn in every beat let one crash cost a deadline. It now waits once.
- A spare that hurried with nothing to confirm vouched for ever, in 15 of 10,000 runs.
- Shy computers that gave way to any vouch that differed let one babbler's log be carried. They now give way only to a fork that lacks one vouch.
- These cured nothing, and were taken out: to stand as soon as the rest are no majority, to hold data while the log is doubted, and to uphold a frame whose sender went bus-off.
- To hand over only life-signs in a burst left 37 of 91 hard seeds failing, against 40.
- Dropping time frames whenever the log was crowded doubled the needless restarts. It helps only in a jam.
- Sharing every burst made healthy members look like babblers while one sender's frames all failed, so their messages were flagged late. Only the first of a series is shared.
- Slow rejoins looked like a lack of bandwidth. All four went away once a joiner had more room for the frames that pass during a snapshot.
- A longer beat, or a longer retry, cured nothing.

## What is left

- A dead sender's last frame may have been read by fewer than a majority. Its log can then be neither carried nor ruled out, so the era ends.
- Twelve of the 21 runs with a wrong exclusion or removal were of a node that had really been bus-off, which the promises excuse. The record does not say when that happens, and should.
  All nodes could instead hold back the frames that follow a long burst, and drop them if a knock comes. That was not built, since a Linux adapter returns too late for it.
- Transfers would be several times as quick if an adapter were given several parts at once. The profile allows one frame at a time. Two computers could also serve a refill together.
- Several nodes can also send the same objection. If all that are running did, it would go unacknowledged until another node started. No run is known to have met that.
- With adapters of 2 ms or more, a rejoin takes about half of the second that a refill is allowed.
- The analysis counts all other nodes' frames against each stream, and has no bound for the example's IMU.
