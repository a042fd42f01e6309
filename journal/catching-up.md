# When a member that is behind should leave

**Problem.** A member that owes its application deliveries may stay and catch up, or leave. Leaving is excused only within
20 ms of a fault of its own, and being late only for as long. Every member used to leave 12 ms after its last round, whatever
had put it behind. In 21 of 2,000 campaign runs a correct member was excluded, and at worst all of them were.

**The rule.** The short budget needs evidence of the node's own fault: it missed a round's frames, or was stalled. A node that
only lacks payloads gets the long one, as after a burst. Missed rounds are no evidence if the group ended fewer rounds than the
time allowed, or if the node has just left for the same reason. Then only deafness counts, and the budget starts at its end.

| option | runs of 2,000 with a correct member excluded | what else |
| --- | --- | --- |
| Always 12 ms | 20 | |
| Long budget after a standstill | 12 | Late removals rose from 31 to 36. |
| And without evidence of a fault | 8 | 37 late removals: a node that had been cut off stayed, and owed the view. |
| But short after deafness (built) | 7 | 32 late removals. |

With later changes elsewhere, the same comparison gave 21 against 13, and 99 failed runs against 90.

**Wrong guess.** We took one round in every period for the group's slowest pace. A round that keeps clear of a tick comes up
to a period later, so a node that had been cut off for 3 ms saw a standstill, stayed, and delivered late.

**What the long budget uncovered.** Leaving had hidden gaps that were never filled.

| symptom | cause | rule now |
| --- | --- | --- |
| 44 sensors waited 200 ms for one page | Their requests outrank the answer, and took 27% of the bus. | A member that hears another's request waits again, and adopts it if it is for the same gap. |
| Answers came, and were ignored | The member had moved on to the next computer. | Any computer's page may fill a gap. |
| A voter one commit behind got a snapshot, and so a gap | It cannot know that one round is all it lacks. | A stalled computer also repeats the round that such a voter names. |

**Not solved.** A computer on the minority side of a cut polls and condemns the other side. If it leads just after the cut heals,
it can remove a correct member (`moving-cut`). Acquitting a computer on its promise was too late: the proposal needs only a
majority of promises. With both cables cut the buses are full, and a node still takes over 200 ms to rejoin in 17 seeds of 24.
