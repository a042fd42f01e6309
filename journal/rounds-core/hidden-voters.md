# Voters that a bus hides

**Problem.** About one campaign seed in 10,000 founded a new era although the group had its quorum. That is too seldom to judge
a rule, so we drew runs with a bare majority of voters, and computers that restart meanwhile and make up a quorum:

- *noise*: 30 to 50% for up to 500 ms, on both buses, or on one while the other is dead, cut, or lacks a voter;
- *babble*: up to 140 ms without a guardian, on a voter's only bus;
- each of those again with that voter crashed, so that the era must end.

| of 4,500 runs each | before | after |
| --- | --- | --- |
| needless restarts in noise | 485 | 6 |
| needless restarts under a babbler | 2,716 | 15 |
| late rejoins in noise, where the era must end | 450 | 348 |
| late rejoins under a babbler, where it must end | 2 | 11 |

## The rule

Calm on one bus was taken to show that an unheard voter was gone. But the other may be its only one. **Each bus is now judged
alone, and a voter is gone only after both have been calm**, or when Recovery has no more time. For a member that limit is worked out from what
a founding takes, where it was 50 or 100 ms. These showed where else that was not followed:

| an era ended because | rule now |
| --- | --- |
| A babbler repeated a life-sign. Promises and asks passed it, so its repeats never seemed a jam, and members left after 50 ms. | A frame that keeps coming, with none that it outranks in between, holds its bus. Members wait for its end. |
| A voter was bus-off, or error-passive on a full bus, and took its deafness for calm. | A line that moves without any event is disturbed. |
| One voter misjudged, and all followed its resignation. | Whoever hears a majority of voters does not. |
| Members heard a majority of computers through noise, but not each voter. | They stay while the noise lasts. |
| A founder was cut off before its news went out. It came back to backers without votes, and called again. | A backer of the new era counts as its voter. |
| Backers of that second call were admitted on older requests, and were members without a vote for good. | Backing a call voids a request. |
| A list that a losing proposal had confirmed could not be replaced, two rounds later. | That confirmation ends with its round. |

The first two steps, on 2,400 runs: judging each bus alone, with the rows about babblers, deafness and resignations, took noise from 122 to 4
and babble from 856 to 1.

## The price

If the voter has really crashed, its removal now waits too, for as long as a bus is noisy or babbled. That is nearly every
run of the crashed babble family, against 1%. On campaign seeds 11,030,000 to 11,059,999, late removals rose from 133 to 158, and
needless restarts fell from 5 to 2. A crash and a lost link on the calm bus look alike, so one promise must give way. Order holds always,
and a late view loses nothing.

## What cannot be kept

Take three computers. A votes, B restarts at time 0, and a babbler holds bus a from then on. C votes, and at time 0 either crashes or
loses its link to b. It wins no arbitration on a, and others acknowledge there, so A and B see the same bits in both cases.
That is no outage, since b is whole. If C has crashed, Recovery needs B to be a member by 200 ms, which takes a new era. If it has not,
Order forbids one. So no protocol passes both once the babble lasts 200 ms, less the time to found an era.

We keep 25 ms for a newcomer's wait before the standstill, and the rest of the margin for three syncs, two hello periods and the first
round. That leaves about 135 ms at 1 Mbit/s, and 90 at 250 kbit/s. Noise does the same at 250 kbit/s,
where each bus-off lasts 128 frames of a full bus, or 64 ms.

## After a late rejoin

A computer that has waited 200 ms counts towards the quorum, though it has no vote. So a late rejoin can make the next restart a needless
one. Four campaign seeds were left:

| seed | cause | now |
| --- | --- | --- |
| 11024159 | At 250 kbit/s a snapshot of 900 streams took 9 to 14 rounds, and a newcomer kept only nine. Two computers stayed out for 900 ms. | It follows 14, if the first one's commit fits the snapshot. The two rejoin in 114 and 268 ms, and the era goes on. |
| 11030282 | Half of all frames were lost for 3.5 s at 250 kbit/s, and three computers could not rejoin in time. | Unchanged. |
| 12009639, relentless | At 125 kbit/s a rejoin took 203 ms, and a second computer then crashed. | Unchanged. |
| 32035209 | Half of all frames were lost on the only bus, at 125 kbit/s, which hid a voter for over 100 ms. | Unchanged: it is the case above. |

## Tried and dropped

| option | |
| --- | --- |
| A fixed wait of 120 ms | It gave up on babbles that 1 Mbit/s can outlast, and was too long for Recovery at 250 kbit/s. |
| Members stay through any noise on one bus | 3 restarts of 2,400 against 4, and a member beside a dead majority stays for 500 ms. |
| Slow asks and greetings show a voter | No change in 4,500 runs. |
| A hello says whom its sender hears | Not built. It has no spare bit, and the voters that it would have corrected were deaf. |

**Wrong guess.** That the 100 ms limit was what failed under a babbler. Most of those runs ended their era within 20 ms, since nothing counted a babbler as a disturbance.
