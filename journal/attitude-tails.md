# What holds attitude up, beyond what the analysis counts

**Problem.** With one bus out, 6 of 64 climbs of the adversary made an attitude message of Kestrel-9 late. In the whole bound 45 did. None had been traced.
With the refill in chunks, the same seed gave 62, and four took over 5 ms. We read the frames of 25 slow climbs.

## Cures

Each case is the input that showed the mechanism, before and after.

| mechanism | case, ms | cure |
| --- | --- | --- |
| A cut cable has 35 members called, and their life-signs outrank the beats, which are the tick's vouches. | 1.72, 1.21 | Plain vouches while more than f² are called |
| Those vouches then counted as in vain since they were due, so the computers stood at the first that differed. | 19.1 with both | The wait also counts from when its own vouch passed. |
| A restarted node babbles a frame that failed in its last life. | 8.36, 0.93 | The guardian passes no urgent frame before a rinse. |
| Five short pauses make every computer wait for another. | 3.62, 1.28 | After a pause it waits only until the others' vouches would have passed. |
| A computer whose filler had lost its acknowledgement took a babbler's old vouch for a sign of its own fork. | 27.7, 1.23 | One vouch that differs counts only during a round. |
| A tick's round was put off for the assents to slow data. | 2.10, 1.64 | Only urgent data puts a round off. |
| After five errors in a row, assents waited for two fillers and took the long form. | 0.25 by arithmetic | One frame wakes the senders. |
| Two computers came back from a cut with two stale vouches each. | 0.18 by arithmetic | After the first, the others' go. |
| A computer that had babbled a vouch took the objection for a repeat, and never assented. Two others were down. | 3.67, 1.06 | [A flush is a break in the line.](a-senders-say.md) |
| All 48 nodes sent one objection, so none acknowledged it. Every computer took that for a cut, and was shy for 4 ms. | 6.39, 1.58 | One that then receives that objection forgets the cut. |
| A second veto, in two halves | not alone | [Read-backs](read-backs.md) |

The study's patch for the pauses drops shyness altogether. But a computer cannot tell its pause from its babble, which can fork its log, so we kept a short wait.

## Result

With one bus out and the unused seed 7711, 6 of 64 climbs are late at 377cd002: four by under 0.06 ms, and two at 3.67 and 6.39 ms. **The goal of at most four, and none past 2.3 ms, is missed.**
Those two led to the table's rows on the babbled vouch and the 48 nodes.

At 1a8d1f1b, with the unused seed 8123, again 6 of 64 are late: four by under 0.08 ms, and two at 3.54 and 21.4 ms. **So the goal is still missed.** In the slowest, brief cuts of two computers fork the logs, which takes a carry.
The build before those two cures takes as long on both, which [were cured later](a-majority-never-waits.md).
In the whole bound, with seed 8124, there was time for 16 of the 64 climbs. Of those, 13 are late and 2 over 5 ms, and the slowest takes 7.62 ms. None of them is traced.

## Left

- **The whole bound.** The slowest climbs now lose five to eight frames, with or without one cut computer, and take 2.0 to 2.2 ms. A receiver then stalls for 2.5 ms, which counts.
  The gates lose those frames, so 2.4 ms needs other gates, or a checker that leaves a stalled receiver out.
- **A babbler that forks its own log** still costs a carry if two more computers fail at once: 32 ms. It is not told of a failed frame that then passes.
  A gap after the failure suggests that, but a babble that begins one error frame earlier leaves the same gap and no frame. A guess would only move the adversary's aim.
- **The vehicle at 2.4% load** has no proof of 10 ms in the whole bound. Without the carry and the whole wait for vetoes its bound is still 10.1 ms, of which lost frames take 2.6 and the next beat 4.1.
- **A guarded babbler's objections on `loop-rates`** still cost deadlines. Readers could ignore them if an objection named its vouch, but that needs 29-bit identifiers, and so 20 bit times more in every wait.
- **A burst in the wait for an objection now restarts it.** With `reaction_us = 200` that takes 0.8 ms, and a node that keeps coming back on the cable causes such bursts.
  So the slowest message of `swaps-new-disk-keeps-losing-its-links` takes 3.00 ms, for 2.51. With seeds 1 to 30 the slowest within the bound takes 1.94 to 2.51 ms, the same before and after. It took 3.73 ms when every burst began a dispute, and 8.2 ms while an assenter took the time since its last dispute for an outage.
