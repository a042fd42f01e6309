# A computer that has been away

**Problem.** Aimed faults within the bound stretched Kestrel-9's attitude delivery to 5 and 7 ms. I kept the result of each of
about 400 climbs and read those above 1.9 ms frame by frame, mostly on a copy of the vehicle with 12 nodes. A crash cost about
250 µs. A computer that came *back* in mid-round cost up to milliseconds, in a dozen ways.

## The choice

| option | result |
| --- | --- |
| An exemption for each thing that a returning computer does | What we had: it suspected itself, spoke last, forgot its debts and forfeited its asks, each on other evidence. |
| Take back a proposal that no bus has carried | Not built. An abort proves nothing, so the kernel would rest on a timer. |
| One unacknowledged frame as proof of a cut | Not built. A flipped ACK slot then deposes a leader whose vote is needed, which I put at 1.4 ms. |
| **It sits out the round, and steps in when the others repeat their promises** | Chosen. Within the bound the others are a majority, so being away costs what a crash does. |

## What was left, and its rule

| symptom | cause | rule now |
| --- | --- | --- |
| A leader cut off for 100 µs went on for 530 µs after the others had given it up. | Its recall and accept outranked their promises. | Promises outrank both. |
| A voter asked for slow payloads in one ballot after another: 5.1 ms. | The batch after an election named everything. | It names urgent messages only. |
| A dead sender's message was delivered after 2.5 to 3.2 ms. | A follower repeated what the owner had left out. | It sets that aside. An owner always calls first. |
| Each election waited for the faulty bus afresh. | Its errors counted only until its next good frame. | The proof lasts for the round. So does being a commit behind, or carrying no step for too long. |
| Nobody could speak for 2.5 ms. | An answer that the guardian refused as a repeat stayed at the head of every computer's debts. | A turn of silence drops it. |
| A leader never proposed, and followers dropped good payloads: 6.2 ms. | A babbler's accept from 16 rounds before. | It counts only with a promise or a vote. |
| A listener did not ask for what an omission had cost it. | A returning node's error flag was its third error, past k. | It may see k + f. |
| A member was 5 to 25 ms late, long after a cut of 0.8 ms. | It delivered one tick on time, which ends its grace. A later round named what it had missed. | It leaves at once. |

Three special cases went: followers supplying the owner, followers repeating urgent messages, and the earlier suspicion in a
round without errors. The last saved 26 µs, but two computers could disagree about it.

## Wrong guesses

- **Leaving whenever a round names more than omissions explain.** Correct members were excluded in 11 of 3,000 campaign runs,
  against 5. It now takes a sign of the node's own fault: unacknowledged frames, or a silence with nothing else wrong.
- **Opening the round on a recall.** One that came just before a tick made the leader propose without it.
- **Dropping all old debts when a round opens.** That dropped a commit, and cost 5.5 ms.
- **Free asks for a computer that steps in.** It stepped in without need when the faulty bus confused the election, and its
  four asks went ahead of sufficient votes.

## Result

Kestrel-9, in ms: the median and the worst of 15 to 20 climbs of 400 steps. The seeds differ between rows.

| | k=1, f=2, whole bound | k=2, f=2, one bus out | k=2, f=2, whole bound |
| --- | --- | --- | --- |
| before | 1.98, 3.26 | 1.78, 5.05 | |
| sitting out, and leaving on any sign of a cut | 1.83, 2.12 | 1.80, 4.05 | 1.89, 2.22 |
| leaving only while nothing else has gone wrong | 1.84, 11.8 | 1.79, 2.24 | 2.08, 14.4 |

The second row removed a correct node in about one campaign run in 4,000, which is the worse breach. The third has a tail
again. Both come of a node having to guess that it was away. A cure would have the leader name a slow message only once no
member objects, as it does under thrift, or have a returning node ask for what went by. Neither was built.

Of 41 campaign seeds in which an urgent message was late, 10 still were at the second row. Half of those have 7 or 9 computers.

## Why 2 ms is still not proved with a failed node

At k=1 and f=2, a tick and its round take 0.92 ms, and the `late` flag 0.08. Two plain elections take 0.5 ms and the omission
0.35. A follower cannot tell a dead leader from one that only the slower bus reaches, so it must wait for k+1 errors there:
0.33 ms. That is 2.18 ms even if nothing else goes wrong, and the adversary rarely lines all of it up. A proof needs shorter
urgent frames, or an end to that wait. A time limit on the wait came to 0.46 ms on paper, and was not built.

The slower classes of a light vehicle had a bound of 127 ms against 4 ms observed. Most of it was lists and thrift, which gain
nothing where one accept names everything. Without them it is 49 ms. Of that, 21 ms is the sender's timer after a cut leader has
missed the message, and the adversary does find it: 25.6 ms. The same timer leaves every 10 ms class unproved at f=1.
