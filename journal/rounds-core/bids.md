# Attitude within 2 ms, through two crashes and two omissions

**Problem.** Under `crashes`, Kestrel-9's terms came to 3.1 ms, and no urgent class had a bound with k and f both above 0.

## What had to go first

| fault inside the model | cause | now |
| --- | --- | --- |
| 4 to 5 ms on the first tick | Urgent data put off a computer's commit. The ask for it then seemed old, and its answer was held back. | The round's age counts from when that commit had the bus. |
| 3.5 ms after a missed request to join | An earlier request was still in the cell. | Requests that cannot admit their node are dropped after every round. After removals alone was not enough: a newcomer with an old snapshot asks to be removed when it already is. |
| 3.4 ms at a node that had just rejoined | It still held a message from before its snapshot, and took that for one that it missed. | Those are dropped once it keeps up. |
| 2.7 ms after a leader's quick restart | Its greeting and a pressing snapshot came into the election. | A node listens before it speaks, and a snapshot presses only after an election's time. |

## Two dead computers

| option | Kestrel-9's bound, ms | |
| --- | --- | --- |
| Two elections, with each omission repaired once | about 2.3, on paper | |
| One set of promises for several owners | | Two owners can then propose in one ballot, and three survivors cannot tell which value was chosen. Not built. |
| Every later ballot is a bid | 1.98 | A prototype. It failed 43 campaign runs of 2,000 against 33, mostly on vehicles without ticks. |
| **Only the first f are bids, and only with ticks and f above 1** | **1.99, since withdrawn** | Elections stay as they were, for whatever a bid does not settle, and for all other vehicles. |

A lone dead leader costs one more frame: `mission`'s worst goes from 1.11 to 1.24 ms. With f = 1 an election is the cheaper.

Filling a silent bus with the messages that it lacks was built and taken out. It would wake every follower in every round, and a bid
that follows those messages costs the same.

## What searches found in the drafts

Vehicles of five to eight nodes found each of these within 10,000 runs.

- A dying bus made a sender frail, and it sent the frame in flight again on the good bus, in another form.
- A frame that follows another at once passed for a stuck bus, and a living leader was deposed. Only bidders now go by that, and only
  if nothing can have been queuing.
- An error inside an error frame passed for a stuck bus, and nothing looked again when it came free.
- A computer that was no bidder promised a later ballot just as the last bidder spoke, which left that bid one short.
- A listener that alone had heard the second bid ignored the first.
- A listener whose ask was lost waited for the commit. A vote now tells it.
- A new leader sent its next accept ahead of the commit that it owed.
- A computer that was itself catching up served a snapshot without holding it back.
- A computer outside the view ended its hold-back on an error, because it owed a copy.
- A bidder whose own attempt had failed asked for its own bid.

In `storm`, one round a tick first set aside a computer's late message for ever more rounds, since that computer repeats it ahead
of the commit: 11 ms against 6.

On 8,000 campaign seeds, 132 runs failed before and 136 after.

## The bound of 1.99 ms was wrong

It had 9 µs to spare, and stood through 3 core-hours of searches. Searches of 24 climbs and 2,500 steps then found 2.069 and
2.086 ms. In the first (`experiments/failed-bid.toml`), one computer is down, and the leader dies in an accept that only the second
successor gets. The first successor bids, the second cannot back that bid, and the majority needs both. An ordinary election follows,
which must fetch the old accept. I had priced that omission as one ask and one more bid.

My first repair charged each omission an election, and kept 1.43 ms for k = 0, f = 2. The next search found 1.89 ms there: a computer
that had just restarted sent five frames of a parcel into the round, and the restarted leader an ask. So the case analysis of bids is
withdrawn whole. With bidders, a crash is priced as an election plus every bid in vain, which gives 2.47 ms at k = 0, f = 1, and no bound with an
omission too. The bids stay, since runs are no worse with them.

For a proof, the holder of an old accept must repeat it before any bid, and a newcomer must hold back from its first frame. Three
computers keep the case analysis: four searches of 32,000 runs on six-nodes reached 1.33 ms against 1.80.
