# A correct majority never waits for a minority

**Problem.** A typical attitude message of Kestrel-9 takes 0.74 ms, but stored inputs within the bound took up to 24. In each, a majority had the right log, and waited.
The adversary had not found the worst of them. It allowed f failures within 2 ms or more however brief they were, so it never paused every computer in turn. It now does.

## Each change's own gain

Each row is the input that showed the mechanism, on the builds just before and after that change.

| what the majority waited for | cure | before, after, in ms |
| --- | --- | --- |
| All were shy, and [stood for one fork](bugs/time/shy-majority-stands-for-one-fork.md). | A shy computer *shows* its log before it stands. | 23.9, 1.69 |
| A lost acknowledgement made it shy of a log that had vouches. | It no longer does. | 2.35, 1.78 |
| All had paused, and waited out a timer that every error prolonged. | After a pause it shows as soon as a vouch is due. A show has two bytes, for four. | 2.13, 1.66; in the whole bound 4.80, 1.60 |
| The assents took their long form, since a last vouch had confirmed only beats. | A short one serves if no data lies between. | 2.03, 1.96 |
| [A babbler's old vouch](bugs/time/babbled-old-vouch-voids-an-assent.md) was taken for a fork. | Readers try earlier laps. | 3.54, 1.59 |
| A computer that had stalled held musters of its own in a round. | In a dispute, urgent data then gets plain vouches. | 1.88, 1.66. Of 120 such runs 32 gain, and none loses. |
| [An objection wiped out an assent.](bugs/time/objection-voids-an-assent.md) | It voids only calm vouches. | 10.5, 1.51 |
| [A faulty sender never rested.](bugs/time/faulty-sender-never-rests.md) | It counts its own failures. | 3.01, 1.32; a removal 21.5, 15.6 |
| [A beat was lost](bugs/membership/made-up-beat-loses-the-next.md) while another was made up. | It is owed too. | a removal 22.1, 16.2 |
| The time was told during the snapshot for a carry's heirs. | It waits for them. | a removal 20.3, 19.9, in `babble-slows-a-later-removal` |

A show is safe because nothing counts it: it decides when a vouch goes, and never what that says.

**The model found a gap in the first two rows.** Those that have vouched do not answer a show. So a computer that became shy after them, and then heard a fork, still stood.
`tests/models/shyness.py` has that as its second rule: no computer stands for misgivings while its log has another's vouch. No run has shown it.

## What lost

| option | result |
| --- | --- |
| Never stand for misgivings. | 16 of 300 aimed runs stay late, for 2, and 1,200 relentless runs have 721 restarts, for 702. |
| Wait for a majority of shows. | The second input takes 2.98 ms, for 2.35. |
| Put a round off for the assents whenever it has nothing urgent, as for a removal. | No change in 120 aimed runs, so it was taken out. |
| A faulty sender's rest grows with its own count of failures. | `slow-restart` took 66 ms, for 52. |
| Only the first computer reads back, so that no second read-back follows. | Not built. It would save 60 µs, and cost more when that computer is away. |

## The two removals that stay late

In `removal-before-a-restart` and `removal-behind-a-snapshot`, only two of five computers can vouch. The promise's clock runs, because a third is running, although it has no log.
Only a majority's vouches can confirm a view, and a computer that has forgotten its vouches can have no vote before a carry or a new era. The third voter may stay away for all 20 ms. **So no design that keeps the era can keep that time.**

One that ends the era can, since a member that reports `excluded` has no view. But a quiet node is out only at the seventh beat after its last answer, which is up to 17.5 ms after it failed. If the third voter fails just before, 2.5 ms are left from the beat that is missed.
So the group would have to restart after 2.5 ms without a majority's vouches, where it now waits 8.5. A milder form, in which the lease ends every carry, cured 13 of 1,200 relentless runs for 105 more restarts. We kept the group.
