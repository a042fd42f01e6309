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

**On 5,000 more fresh seeds from 300,001, 59 runs failed.** None broke Agreement or Durability. Nineteen broke another promise that should always hold: twelve by a needless restart or `unknown`,
and seven by a slow rejoin or refill. The goal was none. Membership or Timeliness broke in 46, against a goal of at most 50.

## Wrong guesses

- Dropping time frames whenever the log was crowded doubled the needless restarts. It helps only in a jam.
- Sharing every burst made healthy members look like babblers while one sender's frames all failed, so their messages were flagged late. Only the first of a series is shared.
- Slow rejoins looked like a lack of bandwidth. All four went away once a joiner had more room for the frames that pass during a snapshot.
- A longer beat, or a longer retry, cured nothing.

## What is left

- An error in a frame's last bits can split four computers two against two while the fifth is away. No carry can then succeed, but they probe for four stalls before they give up,
  which on a slow bus outlasts the removal time. They could give up as soon as the probes show the split.
- Several nodes can also send the same objection. If all that are running did, it would go unacknowledged until another node started. No run is known to have met that.
- With adapters of 2 ms or more, a rejoin takes about half of the second that a refill is allowed.
- The analysis counts all other nodes' frames against each stream, and has no bound for the example's IMU. The adversary found 16.1 ms there in 300 runs, against a deadline of 30.
