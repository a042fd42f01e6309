# When a member that is behind should leave

**Problem.** A member that owes its application deliveries may stay and catch up, or leave. Leaving is excused only within
20 ms of a fault of its own, and being late only for as long. In 29 of 4,000 campaign runs a correct member excluded itself.
When all members were behind at once they all left, and positions were logged that nobody delivered.

**Why it cannot simply stay.** A node can be cut off for 16 ms and not be removed. On Kestrel-9 that is about 100 entries,
or 12 ms of one bus, and they go below prompt data. It cannot count on having them within its grace. Nor can silence be
ignored: programs rely on `excluded` to learn that they are cut off.

**The rules.**

1. A member leaves early only after a *lapse* of its own (`policy/arrears`). Either it heard nothing at all, or it missed at
   least two rounds while the group kept its pace and it saw no jam. Otherwise it has 200 ms.
2. It decides only on hearing a commit, and a computer that is behind leaves the proposing to one that is not. So a round is
   itself the evidence that somebody has delivered everything before it.
3. A computer logs a round that it has not delivered only once another is proposed. That covers an era's last round.
4. Reporting `excluded` costs a computer no vote while it hears members, and a jam of any length is sat out.

| option | runs of 4,000 with a correct member excluded |
| --- | --- |
| Before | 29 |
| Any gap in commits counts as the node's own fault, unless the next commit is for its open round | 17, and others' deadlines suffered from catch-ups that could not succeed |
| Judge by the group's pace, and count the 12 ms from the lapse's start | 9 |
| The same, once the checker gave no grace after a restart of the group | 21 |
| Keep the vote, and allow for errors and jams (built) | 8 |

Other changes to the core landed between these rows. On 6,000 fresh seeds the result was 6.

Two ways were worked out and not built. A member could ask the leader to remove it, but the request can arrive after the
grace. Or it could fetch everything up to its removal first, but that delays its return for commands that are long stale.

**Wrong guesses.**

| we thought | in fact |
| --- | --- |
| The exclusions came from the catch-up budget. | 14 of the 29 were one livelock. A leader whose proposal went unheard never promised, and the majority needed it. |
| Slow rejoining under flickering links came from lost snapshots. | The node followed every round, and waited for a sound clock. |
| A computer on the small side of a cut should never poll. | After a lost quorum the first batch then lacked its verdicts. Now it keeps quiet only in a stall's first 8 ms. |
| A doubtful vote can be dropped. | Its sender then never saw it carried, and repeated it for ever. It is noted, and not counted. |

**What staying uncovered.**

| symptom | cause | rule now |
| --- | --- | --- |
| 44 sensors waited 200 ms for one page | Their requests outrank the answer, and took 27% of the bus. | A member that hears another's request waits again, and adopts it if it is for the same gap. |
| Answers came, and were ignored | The member had moved on to the next computer. | Any computer's page may fill a gap. |
| A voter one commit behind got a snapshot, and so a gap | It cannot know that one round is all it lacks. | A stalled computer also repeats the round that such a voter names. |
| A node asked to join for 200 ms | Its old request stayed locked in its cell, by a proposal that had lost. | The lock ends with the round. |
| An era admitted nobody for 200 ms | The list of joiners waited for a dead bus. | A list waits two round periods at most. |
| Two computers delivered a value that had lost | They lacked one vote, and a later round's had the same 16-bit tag. | A stalled computer counts no short vote after hearing of a later round. |

**Not solved.** Only a majority can confirm a verdict, and a voter objects only in ballot 0. So a cut that moves can still
get a correct member removed. Objecting in every ballot would need an owner that prefers a majority which has not voted.

A gap can also starve. In the moving-cut test (seed 13, at ac6d1b9) one entry was held only by two computers that were cut off
and removed every 19 ms, on a bus that was 90% full. The member asked 28 times in 236 ms, mostly of two computers that had
already said that they lacked it, since any silence resets that knowledge. Then it excluded itself. A later change to the plan
moved every hash, and with it the timing, so that seed now passes, as do 62 others. The cause is still there. The next thing to
try is to ask a computer again only once its own log has grown past that position.
