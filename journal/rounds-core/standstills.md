# Standstills, and the eras that they cost

**Problem.** Four of 20,000 campaign runs restarted the group although a quorum was there, which leaves a hole in the
positions. Some 30 excluded a correct node, and 98 rejoined one late. We had put these down to cuts that move quickly.

That guess was wrong. We printed each computer's state once a millisecond beside the decoded frames, for every such seed.
Nearly all were deadlocks among connected voters, which the 50 ms limit on a standstill had been clearing by a restart.
The limit hid them: a deadlock looked like a lost quorum.

## What we found

Each row came from one to four seeds, out of 400,000 run.

| the group stood still because | rule now |
| --- | --- |
| One voter repeated its promise more often than the others' turn came, and each repeat counted as progress. | Only news is a step. |
| A needed voter lacked a dozen payloads, and could ask for one a ballot. | After two suspicions a voter asks freely. |
| It held a garbled list, a payload from a computer of an older era, or a commit from 16 rounds before. | At each ballot it doubts whatever it cannot verify. |
| A babbler replayed a commit, and every voter took itself to be the one left behind. | A commit that keeps coming shows no group at work. |
| A deposed owner waited for a silence to say its promise, and refill frames left none. | It insists like any other. |
| Voters in different rounds asked each other for snapshots, which were held back, or displaced by the staler one. | Each distinct state gets its turn, ahead of prompt data. |
| A snapshot of 27 frames expired, or was begun again, before its end. | Its life follows from its length. |
| A node skipped a round on a wrong list, and served that state to others. One sender then dropped two messages as ordered. | A guess is not served or proposed from, and a snapshot of the same round corrects it. |

| an era ended because | rule now |
| --- | --- |
| Members gave up while a majority of voters was audibly at work. | They stay, for ten times as long. |
| A computer took 1.3 ms of silence for a voter's absence, during a burst or a run of asks. | The voter must have been silent for one and a half hello periods, on buses that carry something. |
| A computer that woke from a pause backed the call that had founded the running era, and said `resigned`. | A hello tells a resignation from a backing. |
| A caller that had since heard commits still said that it backed its call. | Only a call that its founder still follows is backed. |

## Options, in failing runs of 60,000

| how long to wait for an unheard voter | needless eras | late removals |
| --- | --- | --- |
| 1.3 ms after the last new hello | 3 | 489 |
| 6 ms, begun again by any error | 0 | 911 |
| 6 ms of that voter's silence, begun again by any error past the bound | 2 | 791 |
| the same, counting only other nodes' frames (a dead bus fails one's own for ever) | 1 | 678 |
| **the same, only on a bus where nothing gets through** | 0 | 459 |

The rows are from two ranges of seeds, and other fixes came between them. A node that is being driven bus-off causes errors
without hiding anybody, which is what the last row allows for.

| accepting above a hole in the log | holes below an accept | late accepts within the bound |
| --- | --- | --- |
| after 42 ms, by anybody | 4 | 108 |
| after 600 ms | 2 | 249, and one run whose receipts overflowed |
| **after 42 ms, by a member only, and never in an era that has ended** | 1 | 101 |

The hole that is left needs most disks to fail for long, then to work, and the one disk with the old entries to be lost
during their refill. New messages must by then be accepted in 50 ms, so waiting for the hole would break another promise.

## Founding

An era used to begin with a snapshot: 6 frames on a small vehicle and 30 with 900 streams, below joins and clock frames in
priority. At 250 kbit/s the founder proposed before its backers had it, and one run founded three eras in 170 ms. All of that
state follows from the era's number and the call's nonce, so one frame a seat now carries it. The price is a 19-bit seal in
place of 64 bits.

## Joining without a clock

Under heavy noise the four frames that give a node the time can fail for 200 ms. Letting it join after 100 ms first made ten
runs end a message as `unknown`: a member that had never had the time stamped it with a date that nobody believed. We took
the change out, and put it back with a refusal of such submits.

## Replays after a wrap

Two of 60,000 runs delivered a message twice, or one that nobody had submitted. A babbler had repeated an urgent frame for
three seconds, until its stamp came round. No earlier campaign had shown it, and the docs listed it as a limit.

| option | |
| --- | --- |
| Wider stamps | Each bit doubles the class's identifiers, and any width wraps. |
| Believe a frame only if its sender was heard lately | A second babble, after a short recovery, defeats it. |
| **Remember when each cell's last frame was first heard** | Failed once in 60,000, when a computer replayed its relay of a stream that went on. |
| **Also remember the last eight frames that came with an old stamp** | None since. A single replay, exactly a wrap later, would still pass. |

## Outcomes at the end of a run

On a slow, full bus a message with an 8 s deadline could still be waiting when the run stopped, and ended `unknown`. An abort
proves nothing, but a frame that has never been in a mailbox is certainly unsent, and rules out its stream's later ones. So
nodes are warned 250 ms ahead and refuse those. One more case was a livelock with the guardian: copies of a stream's later
messages used up its allowance, and the oldest never went.

## A voter that the others cannot do without

With two of five computers dead, a third came back from an 8 ms cut, and a removal took 23 ms. The others' promises kept
its slow asks held back for 2 ms. It then fetched a bound batch of 15 payloads at one a stall, since it had itself seen too
few ballots fail to call it a standstill.

| option | the removal |
| --- | --- |
| Lean batches while anybody is overdue | Later still. We had guessed wrong: the batch was composed during the cut. |
| Free asks once no commit has come for a lull | 1.2 ms late |
| Free asks in a stall, if the other computers that show life are no majority | 0.05 ms late |
| **The same, and for a decided round when it hears their promises** | 2.9 ms to spare |

A stall counts only in the latest round. At first it counted in one that others had ended, and `restart-without-need` got worse.

## A standstill that fills its bus

Three voters of seven were four rounds behind three others, and the seventh was dead. For 480 ms promises took 46% of the only bus, slow asks 33%, their
answers 8%, and polls, life-signs and hellos the rest. No snapshot got through, and the era ended.

| option | the standstill after the cut | failing runs of 32,000 |
| --- | --- | --- |
| as it was | 480 ms | 422 |
| A pause between elections that grows with the number of computers | It would slow every recovery. Not built. | |
| A pressing snapshot outranks slow asks, polls and hellos | 23 ms | 394 |
| The same, and stop asking for the open round when an ask goes unanswered | 23 ms: each ask was answered, by the asker's own side | |
| **The same, and an ask for a snapshot stands for the asks about its round** | 5 ms | |

## A voter that will be needed next

In `restart-without-need` a computer comes back from a 6.5 ms cut, and 2.2 ms later the leader is cut off. Its grace does not count against f, so
deadlines still hold, and need its vote. It spent that time asking for a list that nobody kept, and the group then stood still for 8 ms.

| option | seeds of the case that hold |
| --- | --- |
| as it was | 3 of 16, and 15 of 64 more |
| A voter that has missed two round periods asks for a snapshot at the next commit | 3 of 12. The snapshot waited behind prompt data, and the next cut broke it off. |
| A snapshot in answer to the first stale promise | Not built. Its six frames, an election and a round take 1.3 of the 1.5 ms that are left. |
| **It asks at the first control frame, and the snapshot is pressing. Both only if the other computers in the view are a bare majority** | 15 of 16, and 62 of 64 |

With a spare voter nothing changes, so prompt data gives way only when the next failure would stop the group.

That moved `short-cuts`, and showed a member whose gap had grown older than any that computers fill. Cuts kept putting off its giving up, so it delivered
nothing for six seconds and left once they had ended. Such a gap now ends the membership at once.

## A false lag that nothing corrects

A voter took a snapshot of the stalled round, and old frames made it seem seven rounds behind. A lag is doubted when an ask for the round goes unanswered, but beyond six
rounds it asks only for snapshots, which told it nothing new. The group stood still for 500 ms, and 57 messages ended `unknown`. A promise for its own open round now ends such a lag.
