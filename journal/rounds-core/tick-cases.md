# What a returning node costs an urgent round

**Problem.** The aim was a tighter bound for Kestrel-9's attitude under a crash. Reading traces of plain restarts showed the opposite: the
bounds that stood were too low. Kestrel-9 was proved at 1.55 ms for k = 2, f = 0, and a search then found 1.99.

## Why searches had missed it

| flaw of the adversary | now |
| --- | --- |
| A record dates a crash at power-on as 0, so an absent computer was counted as a failed node. At f = 0 every such run was thrown away, and at f = 1 it used up the crash. | It is none of the f. |
| An absent computer came back at a time drawn once for a whole climb. | A move aims any restart at a frame. |
| Runs were too short for a refill, and so for thrift. | Two climbs in 24 have an absence of 230 ms. |
| A round that is slow on one bus alone delays nobody, so nothing led the search to it. | A move kills the other bus in such a round. |

## The costs

Times are Kestrel-9's in µs. Each was seen in a trace.

| cause | what the bus carries | cost |
| --- | --- | --- |
| A computer that restarted knows of no thrift. | Up to k one-bus messages ahead of the accept. It matters if the other bus then dies. | 316 |
| One bus is under 20 µs ahead, and dies. | The last message twice, or the accept twice. | 158 |
| A request to join has crossed only the bus that dies. | That request, ahead of the accept. | 158 |
| A node starts during the last urgent frame, and hears no round for 400 µs. | Its greeting, which also starts the silence again. | 97, or 176 |
| Polls have waited a round period. | Up to two in front of each reply. | 370 |
| A computer is behind, and sees an error. | An ask of its own, and the accept again. That ask hides the loss from the others, so a successor can bid against a living leader. | 250 for each omission, and 380 |
| A message's sender does not answer an ask. | Hearsay and a [testimony](hearsay.md). | 395 for the omission, from 274 |
| A node lacks a dead sender's message, and so does not expect the accept. | An ask after the commit, among slow frames. With five computers too. | 544 for the omission |
| Off the ticks, a round leaves out messages that came during it. | Each goes twice. That can discredit the bus, and the other's death then deposes the leader. | their frames, and 480 |
| A long message is late, and a node rejoins. | It lacks the first parts, and stalls: 200 ms at 125 kbit/s. | no bound |

Two more were faults of the protocol, and were cured there. The guardian stopped the leader's third like call, so that a dead listener
deposed it: 2.02 ms for one crash. And a computer that started during an era's first round was admitted while it was behind.

## How they add

| option | of 200 generated vehicles, attitude is proved at k = 1, f = 1 | |
| --- | --- | --- |
| As before, without these | 25 | Beaten. |
| Every cost of every node | 11 | Searches stayed 600 µs under it. |
| **The dearest of five cases; of the nodes that are polled or come back, only the dearest** | 13 | Printed as an assumption. |

The case analysis now also covers ticks with long messages, and with frames so short that one can end before the last is released.

## What longer searches then found

Each of these beat the bounds above. All are faults of the protocol that could be cured there; until then the analysis charges them.

| faults | what happens | found, against | charged |
| --- | --- | --- | --- |
| k = 2 | A follower lacks one message of a tick and the leader another. The follower's call replaces the leader's, who proposes before the second answer. | 3.28 ms, 2.26. Even without any absent computer: 2.13, 1.95 | A resend and a second round. No 2 ms class with several messages to a tick is proved. |
| k = 1, f = 1 | A tick's only sender dies when just followers have its message, and then the bus that carried it. They elect while nobody holds back. | 2.84 ms, 1.82 | The same. Six-nodes loses its proof, though 4,000 aimed runs did not reproduce it there. Attitude is now proved on 4 of 200. |
| f = 1 | The leader dies, and a stream that fills its window comes back a few messages at a time. | 165 ms, 133 | A resend for each place in the window. |
| k = 1, f = 1 | A long message lacks a part, a bus dies and a computer restarts. | 881 ms, 231 | No bound. |
| f = 1, slow bus | The clock's first source dies at once. | 5 of 7,420 campaign runs failed | Not proved. |

Not charged: 7 searches on proved vehicles made a computer that had restarted flag a timely message `late`, and one had a correct member refused.
Two computers that return together are outside the assumptions, but the adversary tries them. On generated vehicle 96, at k = 1 and f = 0, they gave
3.1 ms against a bound of 2.5, and 4.6 on an earlier commit. That bound proves no deadline, and the same searches beat none on Kestrel-9.

With all this charged, 5,000 runs of `campaign --proof` had no failure. They were on 40 generated vehicles, with deadlines raised past a second to be proved.

## What is not true

- **Kestrel-9's attitude with a failed node.** On vehicles like it, a bid failed without any omission, in 1.84 ms. The computer that was no bidder
  had promised a later ballot while a bus stuck. With an omission, 2.07 ms stands (`experiments/failed-bid.toml`).
- **Kestrel-9's control at k = 1, f = 0.** A bus that dies and one last-bit error gave 11.1 ms.
- **A 10 ms class at k = 1, f = 1, on most vehicles.** The leader misses a message and dies, and its sender waits 5 ms. With the `late` flag
  that makes 9.3 ms before any queueing. Six-nodes took 9.66.
- **Streams off the ticks.** Searches of 5,600 runs made 47 of 68 such vehicles miss 2 ms.

[Proving the slow classes](slow-classes.md) has what each change of the protocol would buy.

## Control frames that are withheld

A sender withholds a control frame that two flips could turn into a message. That is no fault of the model, so k does not cover it, and a
withheld accept costs an election. A strict worst case would have to charge that to every round, and then to the election's own frames, without
end. But these frames are hashes of the history, so no fault can choose them: an active sender withholds fewer than one in a million. That is
a hundredth of the required error rate, which exceeds k far more often. So the bounds leave it out, and `analyze` says so.

A frail sender withholds one accept in 2,000. Within the bound no sender fails often enough to turn frail on the good bus. A receiver can, if
k is 2 or more, every window has its errors, and the bus is so idle that a window has fewer than 9k frames.

## Wrong guesses

I took the five frames of a parcel in an earlier trace for a newcomer that never holds back. In 5,000 restarts none did that. And I thought
that a bid fails only by an omission.
