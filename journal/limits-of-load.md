# One fault at the limits of load

## The problem

A model tester built vehicles whose buses are 73% to 85% full, and gave each one ordinary fault. Five times, streams that had nothing to do with the fault lost deadlines or were flagged.
The causes differ, and each cure stands alone: it changes only its own row.

The *kin* are 30 drawn vehicles and faults like each input, with one to five computers. `experiments/load/kin.py` flies them.

| input | before | after | kin that fail, before and after |
| --- | --- | --- | --- |
| 30 sporadic streams surge tenfold | 282 refused and 3,099 flagged, of other classes | none; telemetry takes 18 ms of 50 | 6, 1 |
| one cable is cut 19 times | 65 late; control takes 13.4 ms of 10 | 3.4 ms, against 3.3 with that cable dead | 3, 0 |
| a refill, with two mailboxes | 201 late and 25 refused; 38 ms of 20 | 3 ms | 13, 0 |
| an outage of 5 s | 785 later messages late or refused | none | 1, 0 |
| a sporadic message that waits | flagged with 12% of its deadline left | none with 5% left | |

No class of a shipped vehicle loses a proof. Under `all`, Kestrel-9's attitude has a bound of 50.76 ms for 50.63, since the analysis counts one more call.

## A surge of sporadic streams

The bucket let each stream through at its `min_gap_ms`, so a class that was planned at 17% of the bus got 85%.

| option | verdict |
| --- | --- |
| Meter every sporadic stream by its mean too. | Wrong: one that keeps its gap is owed every message. |
| Refuse vehicles whose least gaps overfill the bus. | Most imported DBC files would be refused. |
| A lower rank for a stream that has exceeded its rate. | It doubles their identifiers. Not built. |
| **Hold it to its mean only while it has certainly lost its deadlines.** | Chosen. |

The bucket's own refusals cannot start that. After a surge it is full, and a stream's lawful jitter overflows it for a hundred times as long as that jitter.
So a second meter is emptied at each overflow. Two overflows prove an excess since the first, and the throttle ends 499 ms after that one.

**What no design can do.** Streams that keep their least gap are all owed their deadlines, and together may ask for more than the bus has.
The one kin that still fails is such a case: jitter of 3 ms makes a mean gap of 2 ms lawful, for streams that then need 60% more of the bus. `analyze` proves no such vehicle.

**The cost.** A program that breaks its gap twice in half a second has more messages refused than before.

## A cut cable

Musters ignored a cut cable only after one of its members had outlived a call, so the first cycle called all of them, and their rows and columns.

| option | verdict |
| --- | --- |
| Ignore it at once. | Over f nodes that die together, beside a cable that forges their answers, would never be removed. |
| Call one witness, and the rest a beat later. | That removal would be 2.5 ms late. |
| **Call f + 1, and load the call for the rest behind their life-signs.** | The best, but [taken out again](bugs/time/cut-cable-calls-every-quiet-node.md). The first answer withdraws it. If none comes it goes in the same beat. |

**Wrong guess.** At first a computer went on to the rest once *any* of its hidden members had been called. With computers on both sides of the cut, one's call named a member that the other lacked, and 44 were called after all.

## Two mailboxes

One is kept for urgent frames, so a sender misses the arbitration after each slow frame. Any waiting frame takes that gap, however low its rank.

| option | slowest message, of 20 ms | verdict |
| --- | --- | --- |
| The refill waits for lulls on such a vehicle. | 20.6 | The snapshot and the rinse take the gaps too. It also slows a refill. |
| Use both mailboxes, and keep the short wait for objections. | | Not built. A frame that is loaded within one reaction of a vouch could make an objection miss its turn. |
| **Use both, and wait as for one mailbox.** | 3 | Chosen, where a longest frame in each of the busiest sender's gaps would overload the bus. |

**The cost.** With two or three computers, each delivery waits about 0.2 ms longer. Disputes are slower, as with one mailbox. No proof covers fewer than three.

## The backlog of an outage

Each of the computers' streams keeps a deadline's worth. The last stream of a class then waits for all of that, divided by the spare share: 5 s × 52% / 17%, or 15 s.

| option | verdict |
| --- | --- |
| Send the backlog at a pace, so that every stream gets its share. | Not built. It keeps three quarters of the messages, but all are nearly due for 12 to 23 s, and a run that ends meanwhile refuses messages that are owed. |
| Refuse all that was submitted in the outage. | Needless on most vehicles. |
| **Keep what the spare time can clear before later messages are due.** | Chosen. The planner finds that part of a deadline. |

**The cost.** The 30 kin have 76,254 refusals for 72,584. All are of messages that were submitted beyond the bound.

## Stale claims

A sporadic stream's short form could claim a time that was an eighth of its deadline old.

| option | verdict |
| --- | --- |
| Give a waiting message an exact claim after all. | Not built. Later short forms count from whichever version the log took, so one could claim too late a time, and hide that it is late. |
| Exact claims for all. | Up to 15% more for those streams, also where no message comes near its deadline. |
| **Exact claims where the class could take three quarters of its deadline, the cheapest first.** | Chosen, for up to 2% of the bus and a quarter of what is spare. |

**What no design can do.** A receiver's clock has an error, and a claim has a finite number of bits. So a message that arrives within those of its deadline is either flagged though punctual, or passed though late.
The promise forbids the second always, so the first remains: the last 1/64 of a deadline.
