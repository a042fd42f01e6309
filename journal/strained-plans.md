# Plans for a strained bus

**Problem.** Of 6,000 campaign runs from seed 1200000000, 83 failed. Twenty missed a deadline without any fault: most released everything at offset 0, some on a bus that was idle three quarters of the time.
Seventeen rejoined late, twelve of those at 250 kbit/s or less. With CAN FD at the same load, 93 of 3,000 failed.

The planner looked only at the mean load, and saved time only above 99%. It could not see a burst, and on a quiet bus it even spent more on life-signs.

## The mechanism

The planner now estimates the *strain*: the highest share of the bus that is needed in the long run, or from a class's largest release to its deadline. Above 90% it tries each saving in turn, and keeps it if the strain falls.
`run` and `analyze` warn if the strain is still over 100%.

These were first switched on for all of the 98 runs that failed without faults, of which 20 are classic. Each row adds to the one before.

| change | classic runs that fail | FD |
| --- | --- | --- |
| none | 20 | 78 |
| A message that the next beat would confirm too late gets a round of its own (`group/rescuer.hpp`). | 15 | 77 |
| Urgent messages wait to share a round, and life-signs are as rare as they may be. | 10 | 74 |
| A beat waits half its period for an urgent round, in place of four frames. | 6 | 66 |
| Beats of 4,000 bit times | 6 | 62 |
| Beats of 5,000 bit times | 6 | 60 |

An earlier try at the first row cured less, because a computer slept through the frames that needed it. It now stays awake while messages arrive with less than half their time left, and only in plans that can need it.

The rest were each taken out of the whole, on 133 classic runs that some build had failed. Most are from the slow or very large vehicles among 20,000 seeds. With everything in, 57 failed.

| without | fail | kept |
| --- | --- | --- |
| Two parts of a snapshot loaded at once. With one, a slower frame follows each part, and the snapshot gets half of its time. | 68 | For slow buses and snapshots of over 64 frames. Shorter ones have the time to spare. |
| On a nearly full bus, joiners go behind as many classes as take under 75% of it. They used to go ahead of all but prompt data, so a snapshot of 17 ms broke deadlines of 20. | 68 | yes |
| Three snapshots ahead of their gap, in place of one | 63 | No: it cost 11 of 200 vehicles their proofs. Strained plans, which have none to lose, get short gaps instead. |
| Urgent messages that wait | 60 | yes |
| Beats of a quarter of the removal time | 58 | No. Life-signs become more frequent, and every timeout longer. |
| Slots that carry no slow message ahead of prompt data | 57 | no |

The last two are in `experiments/headroom`.

## A slow bus

Below 500 kbit/s the disks were announced by frames, since a checkpoint had no time for two spare beats. That took up to 28% of a 125 kbit/s bus, above the joiners.
A checkpoint now comes every 20 ms there, and the next beat's vouches announce it. If they do not, a frame goes as that beat passes. The analysis counts those frames wherever a beat can be late enough.
With both changes, a rejoin on `full-slow-bus` takes about 110 ms in place of 200 to 223, and three more generated vehicles are proved.

## CAN FD

A message's last frame is now only as long as it needs to be. The rest cannot be cured while each frame has its own check. At 2 Mbit/s a frame of 16 bytes takes 114 bit times, and carries 12 bytes of a message where a plain one carries 16.
So long messages at 65% load need 87% of the bus, and 97% in frames of 12 bytes. The beats of five computers need 9% more, and life-signs and the clock come on top. About 50 of the 69 FD runs that still fail need 95% of the bus or more, in the long run or in a burst.

One check for each message, and one byte in its other frames, would win back about a tenth of those vehicles' data (an estimate). It was not built, since every data frame is to have 28 bits of check.

## Result

| failing runs | before | after | cured | new |
| --- | --- | --- | --- | --- |
| classic, of 6,000 | 83 | 50 | 41 | 8 |
| FD at the same load, of 3,000 | 93 | 69 | 29 | 5 |

Those are the seeds that the changes were chosen on. Of fresh ones from 1200100000, with the new refill, 93 of 10,000 classic runs fail. The first breach is a deadline in 22, an accept in 19, a removal in 19, a rejoin in 16 and a refusal in 9.

**Left.** Nodes that keep restarting on a slow, busy bus can still wait too long for a snapshot, even on a proved vehicle. A search found that with three restarts in 190 ms at 125 kbit/s. Snapshots that were frequent enough would take a third of that bus, and its proof.

## Wrong guesses

- **"A rescue is free if no message needs one, and worth it if one does."** On an overloaded bus some message always needs one. At one a beat they took 10% of the bus, and at one in half a deadline they still lengthened a backlog by a fifth. They may now take an eighth of the spare time. On a bus that was 96% full even that saved only 2 of 31 late messages, and made rejoins later, so such a bus has none.
- **"The analysis can ignore rescues, since a proved message never needs one."** A class that is not proved can cause them, and delay one that is. So they are a choice of the plan, and are counted wherever a plan has them.
- **"Urgent releases are random enough for a Poisson estimate."** Loops with round periods can avoid the beats for good. One vehicle was 2 points fuller than estimated, so the savings begin at 92% and not at 95%.
