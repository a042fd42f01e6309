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

## After turns were taken on each bus by itself

**Problem.** The round policy had changed, so the fault costs no longer matched the code, and `analyze` proved no example.
I read the costs off the policy again, and used the adversary's traces to find the cases that I had missed. Times are
Kestrel-9's, in µs. A *reply* is a gap of 17 and its frame. The longest frame is 141, an error frame 24, an ask 97 as a
reply, an answer 158, and a turn 26.

### A round without faults: 1,052

Reaction 20, a slower frame 141, three messages 423, accept 152, vote and commit 184, less the last intermission. Tags
are wide only after an election. That made 917, and I believed it until a run of 40 s without faults took 1,080:

- The reply to a poll and a vouch are not held back, so both can land in a round: 135. A poll comes about eleven times a
  second, when a life-sign is late.
- The accept that had queued behind one of them went twice. An offer was loaded after the attempt had begun, and was not
  withdrawn. I fixed that, and the same run then took 914.

The adversary had found neither, since its runs are 20 ms long and it aims only faults.

### An omission: 425

| what is hit | what follows | cost |
| --- | --- | --- |
| a message, and its sender sees it | error 24, the repeat 141, an ask 97, the answer 158 | 420 |
| a message, unseen at the owner | error 24, a recall 85, the answer 158, and 158 for the frame that was on the wire when the recall was loaded, which it lists as lacking | 425 |
| the accept | error 24, an ask 97, the accept 152 | 273 |
| a vote or the commit | error 24, a slow frame 141, an ask 97, the commit 92 | 354 |
| a recall or an ask | error 24, the same again | 146 |

A trace showed 485, because the leader counted errors from before its accept and asked for the commit. I fixed that
rather than charge it. Off the ticks the owner also waits a turn, and two omissions can leave a message for a second round.

### The other bus

A living owner proposes as soon as either bus has brought it everything, so I first charged that bus nothing.
But a message or the accept can end there a moment sooner, and computers then send it again on the good bus: 310. A trace at
k=0 showed the accept twice. With a failed node it can also put off the suspicion. It may come back with the whole tick to send (423), then have k errors with their repairs
(420 each), and one more before it is proved faulty (189). A trace had followers wait 630 µs in silence for that.

### A failed node: 945, and a second round of 1,120

Three turns of silence 84, three promises with votes 426, wide tags 40, a call for its own message 140, and an ask with its
answer if it comes back, 255. I wanted to leave out the second round, since a crash alone costs about 250. But on a
five-node vehicle at k=1, f=1 the adversary found 2.41 ms: a leader that was cut off proposed half a tick, and its promise
bound the next owner. After the protocol learnt to sit out a round, it still found 2.23 ms, even at k=0. Every slow case
has a leader that comes back. So no vehicle with a 2 ms class is proved at f above 0, and none should be.

### The slower classes

| cause | cost | why |
| --- | --- | --- |
| the round | a tick period, less the round just missed, and a round | |
| a patient class | its linger, a period, a list's own wait | lists are written only at commits |
| an omission | 425 in each window, and a slower frame ahead of the reply | a missed recall is now repeated, so the sender's timer is not needed |
| the other bus, prompt | 1,250 + k·158 + 26, and a round of its own | see below |
| the other bus, patient | k periods | each error there can hold the message or its list past a round |
| thrift | a setback of 15 ms | its only copy may take the bus that fails |
| a failed node | a setback of the resend time, an election, and its asks for the rounds that computers keep | a leader that is cut off between rounds sees no error, and recalls nothing |

A *setback* splits the wait for the bus in two. Treating the pause as blocking would count all that outranks the message
during it, which at 70% load more than triples it. Each flow can strike only once more in two waits than in one as long as
both, so I add the lesser of its period and the pause to its jitter.

A stream's window fills only if its ordinary latency is too long. Counting setbacks there too gave 60 to 70 ms for
telemetry on vehicles at 35% load; it is now 37 to 48.

### Removal

A stalled node's last frames, a life-sign period, `overdue`, and one busy period. That holds k+2 polls with a slower frame
after each, every other node's life-sign, the ticks, and either a round or the wait for a tick. Three things came from the other bus:

- If it died during the polls, the leader waited for other traffic to show that. It now polls on, so that costs three frames.
- On 11 generated vehicles the adversary beat my first bound twice, by up to 0.8 ms. A computer had missed the dead node's
  last message, and took its relay for a sign of life. That is now a term of a round period and a round. Sending relays in
  the long form sooner would remove it, but adds load just where a bus is damaged.
- It then beat the bound on `six-nodes`, with 21.3 ms. As I read the trace, the node was last heard on one bus alone, and the
  leader waited out a burst there. It may wait a whole further period, so that is a term when f is above 0. A dead node
  cannot be told from a living one whose only bus is in a burst, so this needs a shorter period or a limit on that wait.

### Protocol changes, measured on the bounds

| change | effect | kept |
| --- | --- | --- |
| A prompt message waits only so long for its second copy. | With a bus stuck dominant, control took 18.8 ms on a five-node vehicle, and then 5.0. The bound no longer grows by a period for each omission. | yes |
| `disk` ranks below prompt data. | Control's bound falls by 0.27 ms with three computers, and from 17.3 to 15.5 on Kestrel-9, before the other bus was charged its two copies. | yes |
| `list` and `time` too. | About 0.1 ms each. A list would wait behind control, which telemetry pays for, and a reading expires. Not built. | no |
| 11 and 9 stamps where identifiers are spare. | 0.6 ms off control's `late` margin. But a replay was delivered twice: the filter allows for two stamps in a long frame's slack, and there were three. | no |
| Life-signs every 12 ms where every node speaks that often. | Proves the removal on `six-nodes` and `nodes-3`, with no change in load. | yes |
| The same with up to eight quiet nodes. | Proves it on the examples, for 0.2 to 0.3 points of load. | not yet |

### Why Kestrel-9 is not proved at any bound

Its 42 nodes without an urgent stream can have their life-signs fall due together. That is 2 ms of frames, and another
tick's round, ahead of both control and the polls. I looked for a way round that costs no load, and found none:

- Timing each from its frame on the bus spaces them, but leaves trains that fill the bus.
- Slots on a grid of a quarter period still fill 60% of it. Fixed phases cost 2.4% of the bus.
- Polls that outrank life-signs would be sent whenever a round has held one up, which I estimate at 1.8%.
- Taking phases as random would prove much more, but it is not a worst case.

Bulk has no bound because its wait is long enough to count each quiet node's life-signs at the full rate, control in the
long form and sporadic streams at their least gap. That fills the bus, where a run shows 88%.
