# A clock in the log

**Problem.** The prototype's clock took any reading that fitted the last beat, and gave no bound. Applications had one of 30 µs,
and `late` now rests on it. It must hold under replays, cuts, pauses and changes of source. The
[rounds core](rounds-core/README.md) needed bids and claims for that, since two halves could each follow a source of their own for ever.

The first three options were ruled out on paper.

| option | why not |
| --- | --- |
| Readings about beats, outside the log | A node cannot tell a reading that it missed from one never sent, so the two halves come back. |
| Readings about beats, in the log | A copy of a beat is void. So two nodes can have equal logs, and timestamps of different copies. |
| Each reading tells when the last one ended | Samples are twice as old: 14 µs apart at the same period. |
| **A marker and its reading, with every copy in the log** | 0.6% of the bus, against 0.4%. It needs neither the beats nor a high rank. |

The proof is then a count of timestamps, in docs/time.md. Of 1,500 campaign runs 70 failed, against 69 before. None broke the bound in 1,000 each
with no monitor, no guardian and `any_recent`, or in 300 relentless ones. There is no rate filter, so clocks settle within 8 µs where the old ones reached 4.

## Wrong guesses

- **A frame's timestamp is its end.** The simulator stamped the gates' verdict, which a second look puts off by 11 bits at some nodes.
- **Time 0 can be when a node delivers the first view.** Members need a bound from their admission. It is now a sample, taken from the beat that makes that view.
- **Readings can follow the view that admits a node.** It would then release its first messages by its battery. They follow the anchor.

## Which buses work

A ratio of missed frames flaps when a cut leaves half the traffic on each side, and a timeout never sees a cut at all. So the
gates' bit drops at any frame that a medium did not carry, and rises after a period with none. One node's lost link thus shows
at every node, which is when the redundancy is gone. The first rule for two dead buses waited for an error, and a silent sensor has none.

## Other plans

A hello of a plan with more nodes could land on a data identifier, and a member left on during a reflash went on sending.
Fixed identifiers would have cost Kestrel-9 152 of them, and frozen the ranking. So three kinds of frame have an extension that no data frame has,
and a node is hushed once nothing has been confirmed for a while.

| hushed after | failed runs of 3,000 |
| --- | --- |
| never | 106 |
| 10.7 ms | 120. A node back from a short cut filled its queue while still a member. |
| **21.4 ms**, since made 20 | 117, and on 4,000 more seeds 139 against 147 |

The same hush closed a second hole: two flips on an error-passive sender's frame delivered wrong bytes. Such a node now sends a life-sign, whose
success restarts its controller. That replaced a search of 460 lines and up to 180,000 instructions. Of 3,000 runs 74 failed, against 72.
