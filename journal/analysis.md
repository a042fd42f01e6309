# Bounding the worst case, and what the search for it changed

**Problem.** A customer needs the attitude deadline proved for their own message set. The protocol's recovery
paths are too many to trust a sum on paper, so I wrote the adversary first and let it correct the sum.

## How to search

| option | result |
| --- | --- |
| random phases, 30 ms runs | On plain CAN it reached 26% of the bound on a vehicle whose loops rarely coincide. |
| choose the seed and run length from the release schedules, without simulating | No better at first: 18%. The largest pile-up was at time 0, where releases are skipped. It now ignores the first 10,000 bit times. |
| `stuffed` payloads | Equal payloads made duplicates on plain CAN look like 10 ms deliveries, and whitening undoes them anyway. Dropped. |
| aim each fault at a frame of the slowest message so far | Kept. 4,800 runs take a few seconds. |

## What it found in the first core

On Kestrel-9, in ms, each from a search of 8,000 runs or so. Searches differ by 10% or more from one to the next,
and four times the effort on the final code found 3.94 at k=2 f=2.

| step | k=1 f=0 | k=2 f=0 | k=1 f=1 | k=2 f=2 |
| --- | --- | --- | --- | --- |
| with deceived senders, pauses, babblers and a bus that dies at any time | 2.35 | 8.04 | 5.76 | 5.56 |
| a recall is always queued after a rejection; repeats differ | 2.05 | 2.28 | 2.06 | 3.41 |
| errors are timed for each bus; no polls before the first round | 1.16 | 2.19 | 1.79 | 2.92 |
| ask again at once after a rejection; errors excuse the leader | 1.13 | 1.99 | 1.59 | 2.90 |

- **The leader waited in silence.** It recalled a missing frame only when priority order proved it missing on
  both buses, which a bus that has just died never does. Followers that had the frame deposed it. A recall ranks
  below urgent data, so it can simply stay queued; the price is one wasted frame of 75 bits after an error.
- **An error's place in its frame** was measured from the last event on either bus, so trouble on the dead bus
  made a last-bit error look early.
- **A babbler's replayed ask** drew a relay every time, at top priority, and kept leaders out for 20 ms. Asks,
  answers and relays now alternate a bit, so the guardian can refuse an identical repeat. My first version had one
  bit for answers and relays together, which made a healthy answer a repeat and cost 7.4 ms.
- **Timers fell exactly on a bit boundary**, so 15 ns of clock skew turned one merged ask into three frames.
- **Removal took 21.6 ms.** Followers now take polling over sooner, and life-signs come sooner.
- **A sweep of generated vehicles beat the bound three times in 120.** Followers took one accept of a later
  round for proof that the group was going on, and waited 7 ms for a dead leader. A node that asked about a commit
  before the last vote never asked again. Both were fixed in the protocol. The third was the analysis: it left out
  a new leader sending a round of several frames again.

What lost:

- A life-sign from the leader as a probe, in place of the recall. It needed a wake-up for its own frame, and a
  recall also fetches the message.
- Excusing the leader while a follower's ask was unanswered. When the only holder had crashed, that put the
  election off by 0.6 ms.
- Holding back after any promise frame. The second bus's copy of a signed vote arrives after the commit, and on a
  125 kbit/s vehicle that starved the control class for 130 ms.
- Asking for the accept after any late error. In a burst on one bus, the asks delayed the other past 2 ms. It is
  now done only on the last working bus.

## Why the first core could not prove 2 ms

It is not true. The paper budget was 836 µs, 158 for each omission and 300 for each election: 1.75 ms. But an
inconsistent omission needs an ask and answers (440), a babbler gets one frame as well as an election (487), and
a sender that is deceived finds out only from a timer (917). Past 2.5 ms the next tick's frames join in.
Not tried: making answers of different holders
identical (160 µs for each omission), a shorter accept for urgent rounds, and priority for the control class over
life-signs, which is what its bound lacks most.

The slower classes' bounds cannot allow for deceived senders at all. Their resend timers are longer than the
window, so an adversary could hide every copy. The analysis states that as an assumption.

## The new core

The adversary was given everything that the bound allows. Its first searches on Kestrel-9 found 4.0 ms at k=2, f=2 with
one bus out, and 48 ms at k=1, f=2 with both. Most of the work was on a copy of the vehicle with 14 nodes, which runs
three times as fast.

| cause | change |
| --- | --- |
| Hold-back ran out in mid-round, since a sender's own failures and repeats did not extend it. | They do, and by enough to cover a wait for the other bus. |
| A faulty bus could put off every silence with late copies. | `Pace`: a bus is waited for only as long as the good one could need. |
| The owner waited for that silence too. | `outstanding()`: with every message that can be due, it proposes at once. |
| A stalled owner proposed after the others had given up. | It suspects itself. |
| An owner that had been cut off proposed part of a tick. | Whoever lacks a due message lets the others speak first. |
| Its promise then bound everyone to a value that only it held. | It keeps that promise back until it is needed. |
| A promise that the owner missed cost a ballot. | Computers see the error flag on the line, and say it again. |
| A computer that withheld its vote never learnt the proposal, and as next owner could not repeat it. | It promises the next ballot, and then learns it. |
| A computer that was laps behind gave old messages new dates when it answered, and one was delivered twice. | Only a sender may. |

What lost:

- Due times from each stream's last date alone. A dead sender's streams were then due until its removal, and dates are
  unknown after a join. Ticks come from the plan.
- Withholding votes from a proposal that leaves out an urgent message. An accept that lost arbitration looks the same, and
  a vehicle without faults missed its deadline.
- Taking a computer's right to ask within a round once it has seen more than k errors, as for listeners. It would keep
  a returning computer from delaying the others, but under flickering links the group restarted ten times as often.
- Answering asks about old rounds slowly: 3.0 ms became 2.5 in one search, with the same loss under flickering links.
- Letting unanswered polls overrule an objection to a removal. A leader that hears nothing recalls until the node's
  guardian stops its life-signs, and then a live node was removed.

**It did not reach 2 ms with failed nodes.** My paper budget for k=1, f=2 was 913 µs, 214 for each election, 270 to 300 for
the omission, 260 for the other bus and 75 for the flag. Two things in it were wrong. A cut of a few bits is an omission
that only f pays for, and a returning computer costs far more than an election. And a promise cannot be taken back, so any
difference in how computers hear the other bus can cost a ballot, which with two computers dead is three elections. With
one bus out and failures that last, 1.55 ms is the worst found at k=1, f=2.

A sum of conservative terms for those cases came to 4.9 ms, and the adversary found 27. So `analyze` gives no bound once a
round may outlast hold-back, rather than a number that nobody can argue for. Not tried: one ordering bus at a time, and a
returning computer that sits out until it has followed a whole round.

The slower classes need changes of their own. Life-signs at spread phases would cost about 2.4% of the bus, and with lists
and disk announcements ranked below control should bring control and the removal within their times.
