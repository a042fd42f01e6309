# Who speaks next, when one of two buses half works

**Problem.** The kernel was safe, but the time to a decision had no useful bound. With 16 climbs of 400 steps the adversary
found these worst attitude times on Kestrel-9, in ms, against a deadline of 2:

| | k=2, f=0 | k=0, f=2 | k=1, f=2 | k=2, f=2 |
| --- | --- | --- | --- | --- |
| one bus out | 1.67 | 2.21 | 3.87 | 7.18 |
| whole bound | 3.05 | 10.96 | 41.62 | 18.16 |

We had been reading only the single worst case of a search, which shows the end of a collapse and not its cause. What
worked was to keep every climb's result, and to read the frames from the *first* late message of each.

**The cause.** Each computer guessed how long the good bus could lag (`Pace`), and stopped waiting for a bus that took
longer. The owner guessed too, from what *its* side of a cut showed. So a follower would give up on an owner that was still
waiting. One early promise is harmless with five voters. With three, every vote is needed, the owner's ballot is dead,
and the next ballots start at different times at each computer. They duelled for tens of milliseconds.

## Options

| option | result |
| --- | --- |
| Followers also wait as long as the owner might | What we had. It adds the wait to every dead leader, and is wrong again after the first election. |
| Suspect on the silence of either bus | Not built. The far side of a cut then deposes each owner in turn, at about 350 µs a time. |
| The owner proposes at the first silence on any bus | Not built for phased streams. A cut bus makes it propose part of a tick, and each further round costs 340 µs. Kept for unphased ones, where nothing is known to be due. |
| A non-binding "I suspect" frame before the promise | Not built. It costs 65 µs for every dead leader, and a silence costs 26. |
| One ordering bus at a time | Not built. Moving to the other bus is itself an agreement under the same doubt. |
| **A living owner never leaves a bus silent; followers need silence on both** | Chosen. The owner says `recall` where it cannot yet propose. A suspicion is then right whatever the faulty bus shows, and `Pace` is gone. |

The price is that a faulty bus can put off a suspicion by the frames that it still has to carry, and by k+1 errors.

## What else the adversary found

Each of these cost milliseconds, and hid behind the one before.

| symptom | cause | rule now |
| --- | --- | --- |
| A round named ten payloads that the good bus had not carried. | A bus counted as cut when a sender seemed to have passed it over, which a backlog imitates. | Only proof leaves a bus out (`Reach`). |
| An empty batch went out just ahead of a tick's messages. | The periodic round proposed without asking what was due. | It calls first. |
| The next owner refused a ballot that everyone else still backed. | Its promise is silent, so nobody knew that it had left. | It promises its own ballot only once the others have. |
| A leader back from a cut proposed half a tick, and bound its successor to that. | It did not know that it had been away. | Two unacknowledged frames tell it. A deposed owner's promise also speaks last. |
| The third copy of a payload never came. | The guardian stops a frame that keeps repeating. | Answers alternate their salt. |
| Nobody answered an ask. | Each computer lacked another payload of the batch, so none had verified any. | A credible copy will do; the hash still decides. |
| A node was 108 ms late. | A slow relay of an old list replaced the one that the leader had written afresh. | A new list withdraws the old one's relays, and a relay does not replace it. |
| Followers waited 750 µs on an idle bus. | The simulator showed a resumed node's stale line state to every computer. | Fixed in the simulator. |

## Wrong guesses

- **Letting those that lack fewer messages speak first** (two more turns for each missing one). It slowed the commonest
  fault, a dead leader that is also a sender. A call answers the same question in one frame.
- **Calling until both buses are silent at once.** With the buses 20 µs apart, the calls chased each other for 1.4 ms.
- **Counting errors against a bus.** A flip just after a frame that a crash has cut short makes a phantom frame, and the good
  bus showed k+1 errors. We count the time lost, and only until the next good frame.
- **One failed attempt as proof of a cut.** A flip of the ACK slot then cost the leader its ballot, 6 ms with no voter to spare.
- **Repeating urgent messages on a bus that lacks them, before suspecting.** On a bus that had just come back, that put the
  election off by 700 µs.
- **Loading an offer behind any frame in progress.** With the buses out of step, that frame was often the very payload on
  offer, which then went twice. Only a slow frame that should have been held back makes an offer wait.

## Result

The worst of 16 climbs of 400 steps, in ms, with the second worst in brackets. The first table has the figures before.

| | k=2, f=0 | k=0, f=2 | k=1, f=2 | k=2, f=2 |
| --- | --- | --- | --- | --- |
| one bus out | 1.41 (1.39) | 1.49 (1.39) | 1.90 (1.86) | 5.05 (3.49) |
| whole bound | 1.88 (1.49) | 6.89 (2.22) | 3.26 (2.24) | 2.85 (2.24) |

So 2 ms at k=2, f=2 is still missed. The tail is heavy, and moves with any change of timing: an earlier build gave 2.04 and
6.64 in the last column. What is left is nearly all a computer that is away for a moment and stays in the view. It is then
owed every deadline, while it fills its gap from the log at a slow frame's priority, or its old ballot upsets the election.

## Standstills that ended an era without need

Campaigns reported these as holes in the order. Each was a group with a bare majority, one of it behind.

| symptom | cause | rule now |
| --- | --- | --- |
| Ballot after ballot, while a voter asked for five payloads in each. | An answer was no progress, so the turns ran out. | An answer that is news, or that a computer sends itself, is a step. |
| A voter that had been away for 340 ms never caught up. | Stalled voters ask each other for snapshots, and its stale one won the bus by its seat. | One that has seen no round for 30 ms answers last. |
| A restarted computer ended the era with three voters alive. | On a slow bus a round's frames kept their hellos out for all of its wait. | The wait is a round longer. |
| 22 nodes stayed out for good after a burst. | Their asks outranked the answers, and filled the only bus. | One node's ask stands for all, and any ask restarts the wait. |

Two things did not work. Letting an excluded owner order no messages, against accepted messages that nobody delivers, changed
none of the failing runs: those rounds had been decided before the members gave up. And waiting out every burst's backlog
before a removal kept correct nodes in (17 of 18 runs, against 6), but took 25 ms to remove a crashed one. It now waits only
if several nodes depend on that bus, since the removal's clock is then paused.

## Calls that look like babble

A call was numbered within its ballot, so the first of every tick was the same frame. While a dead listener's ticks came 2.5 ms apart, the guardian stopped
the third, and the silence deposed a living leader: three elections for one crashed sensor. The count now runs on across rounds. With this and the rule for
[the first round](joining.md#a-request-that-outlasts-the-first-round), 349 of 24,000 campaign runs failed against 340, which is noise.
