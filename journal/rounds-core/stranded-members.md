# Members of an era that may be over

**Problem.** Of 90,000 campaign seeds, 391 removed a failed node late and 22 lost a correct member. `bench/late_removals.py` sorts
such runs by their records: did the group restart, did the view come in time, and did rounds stop meanwhile?

| kind | runs | of them in noise of 20% or more |
| --- | --- | --- |
| The quorum needed a restarted computer, and members kept the old view until the era ended | 161 | 82 |
| The view came in time, but a member was behind | 108 | 24 |
| No round ended for 6 ms or more | 86 | 43 |
| Rounds went on, and the verdict was late | 21 | 6 |

The other 15 had changed with a later commit, or also lost a member. [Waiting for hidden voters](hidden-voters.md) then made the
first kind larger still.

**Wrong guess.** We first sorted the shrunk runs. But a shrinker slides to any failure of the same check, and showed causes that the
drawn runs did not have.

## Leaving is not resigning

A voter that has crashed and one that noise hides look alike for up to 135 ms. Ending the era sooner breaks Order, and keeping the view for
so long breaks Membership. But those are two decisions. A voter that hears a quorum with too few votes now *leaves* after 12 ms and says so,
and the listeners follow it. It keeps its vote, and resigns no sooner than before. If the other voter was only hidden, it is still a member, and the era
goes on with it. That exclusion is beyond the bound. The era is lost only if every voter has left.

We drew 1,500 runs with a bare majority in 30 to 50% noise, and the same again with one voter crashed.

| a missing voter seems gone | needless restarts | late removals, where it crashed |
| --- | --- | --- |
| only after calm, as before | 1 | 1,031 |
| after 12 ms of silence | 24 | 40 |
| **the same, if it has been silent since the standstill began** | 3 | 54 |
| the same, only while both buses are past the bound | 3 | 230 |
| only if silent since the last commit | 2 | 436 |

In the second row voters left one after another, each at its own unlucky moment of a long standstill. With 8 ms, one of 86 campaign runs
restarted without need. Late rejoins where the voter had crashed rose from 125 to 144, since the 200 ms now start sooner.

Two cases are left out. Under a babbler without a guardian, a voter is hidden for certain, and in 3 of 400 runs it did not carry the era on. And a
voter that the open round removes could not: `noise_on_a_voters_only_bus` showed that.

On 15,000 campaign seeds late removals fell from 93 to 50, and failing runs from 223 to 192.

## Rounds that order nothing

Seven of the 22 lost members had one cause. The leader lacked the time or its log, and so ordered no message. The sender repeated its overdue
messages at every commit, each copy began a round, and the frames that would have mended the leader never got the bus.

| option | of those seven, cured |
| --- | --- |
| A message that many rounds have left out is repeated less often, with a count for each | 7 |
| **After two rounds that ordered no urgent message, overdue ones wait for a round that was not hurried** | 7 |

A script then failed by luck, and showed an older fault. One salt in thirty is unfit and is passed over, so a message's next copy could equal its
last, and the guardian stopped it for 4 ms.

## Cuts that keep moving

In six seeds of `tests/outside`, seven scripts held all the Membership failures. We ran those in one process with eight seeds, which is 448 of 2,304 runs.
One variant differs from another by about eight runs through luck alone. The letters are those of `experiments/removal-rules.patch`.

A node on the small side of a cut hears its neighbours, and the two sides collide when the cut ends. So it saw neither the silence nor the calm that
told it of its own absence. It stayed, and was behind for 25 to 60 ms.

| option | runs that break Membership | of them, lose a correct member | needless restarts |
| --- | --- | --- | --- |
| none | 145 | 32 | 0 |
| G: missed commits mean a cut, unless a burst explains them | 127 | 35 | 1 |
| G, only after a lull in the commits, on a later commit | 140 | 27 | 1 |
| G, and Tt: one that is behind leaves while both buses need bridging | 127 | 45 | 3 |
| those, and V: the first vouch has everybody polled | 115 | 44 | 2 |
| G, Tt, M: a removal of more than f has everybody polled, and v: a vouch has the computers polled | 120 | 39 | 3 |
| those, and l, K, I: four removals in an accept, lean batches for 12 ms, free asks after a second stall | 113 | 44 | 2 |

**We kept none.** Under G a node that came back sent an old commit, which made every member leave at once, and the era ended. Asking for a lull
first lost most of the gain, and a stalled group still left. The rest buy 14 runs with several more rules, and lose more members. On earlier commits, where about 140 runs failed:

| option | |
| --- | --- |
| R: one that owes a removal leaves within its grace, however noisy the buses | 121 with G and A, against 122 for G alone |
| A: another node's bus-off hides no cut of one's own | needless restarts in `lost_quorums` |
| Missed commits mean a cut even in a burst, and whoever is behind in its grace leaves | 25 of 150 runs lost a member, against 8 |
| Any member that skips a round leaves | 139, and 65 lost a member, against 26 |
| P: pressing snapshots after f + 1 suspicions | 141, against 139 |
| A voter says hello 8 ms sooner, and a stalled group's snapshot does not put off a newcomer's | 2 of 86 campaign runs, and none |

Each rule that makes members leave sooner swaps a late view for a lost member, or for a restart when the last member is then cut off.

## What is left

Of 30,000 fresh campaign seeds from 50,000,000, 280 fail (0.93%), with other changes to the core. 98 remove a node late, and 12 lose a correct member.

| late removals | runs | in noise | cause |
| --- | --- | --- | --- |
| A member was behind | 26 | 7 | It needs a snapshot and then the log, behind prompt data. It may not leave, or does not know that it was cut off. |
| The group restarted | 26 | 7 | The second failure came too late for 12 ms of silence, a babbler hid the voter, or a leaving node waited for its outcomes. |
| No round ended | 12 | 12 | A needed voter was rounds behind, or half of all frames were lost. |
| The verdict was late | 6 | 1 | A second fault, or many failures at once. |

The counts in noise are further runs, and one more also lost a member. The causes are read from earlier seeds of each kind.

Seven members were removed, and five left. We sorted these by their faults, and did not trace them. Six went within about 25 ms of the end of a jam, a babble or
noise, as did those that we traced before, on verdicts or votes from during it. In two of the earlier ones the node could not answer polls,
since it had to [greet](../src/protocol/core/services/plan_check.hpp) first. Three had only one bus. One followed a standstill of 500 ms. So **"no correct member
lost" is missed.**

**So is 3% of the outside runs.** With real processes and seed 701, 20 of 288 break Membership. In one process, 70 of 1,056 do (6.6%): 23 of 32 `moving_cuts`, 20 of 32 `two_cuts`, 7 of 32 `leaders_in_turn` and 20 others.
19 lose a correct member. Each run has up to 50 cuts on a bus at 65% load, so one late removal in a dozen fails nearly all. In `two_cuts` a bus counts as minor only
after a life-sign period, and a member that has been behind for the whole cut gives up just after it heals.

`forgetful-voter` still fails. At 125 kbit/s its members leave after 32 to 34 ms. A lull between rounds may last 28 ms there, and nobody says hello sooner. That is
our timers' limit, and not the bus's: the frames would take about 10 ms.
