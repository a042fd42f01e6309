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
| [A faulty sender never rested.](bugs/time/faulty-sender-never-rests.md) | It counts its own failures. This was taken out again, after the climbs below were measured. | 3.01, 1.32; a removal 21.5, 15.6 |
| [A beat was lost](bugs/membership/made-up-beat-loses-the-next.md) while another was made up. | It is owed too. | a removal 22.1, 16.2 |
| The time was told during the snapshot for a carry's heirs. | It waits for them, unless a node has pleaded. | a removal 20.3, 19.9, in `babble-slows-a-later-removal` |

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
| The time always waits for the heirs. | A computer that had lost its log could not rejoin without it, and was removed while correct, in 9 of 10 seeds of `pleader-lacks-the-time-after-a-carry`. |
| Only the first computer reads back, so that no second read-back follows. | Not built. It would save 60 µs, and cost more when that computer is away. |

## The two removals that stay late

In `removal-before-a-restart` and `removal-behind-a-snapshot`, only two of five computers can vouch. The promise's clock runs, because a third is running, although it has no log.
Only a majority's vouches can confirm a view, and a computer that has forgotten its vouches can have no vote before a carry or a new era. The third voter may stay away for all 20 ms. **So no design that keeps the era can keep that time.**

One that ends the era can, since a member that reports `excluded` has no view. But a quiet node is out only at the seventh beat after its last answer, which is up to 17.5 ms after it failed. If the third voter fails just before, 2.5 ms are left from the beat that is missed.
So the group would have to restart after 2.5 ms without a majority's vouches, where it now waits 8.5. A milder form, in which the lease ends every carry, cured 13 of 1,200 relentless runs for 105 more restarts. We kept the group.

## Where the time goes, before and after

These are attitude messages, in ms of bus time. Each climb has 1,500 steps, on seeds that nothing was tuned to: 87301 with one bus out, and 87302 in the whole bound. There was no time for 64 climbs.
The climbs ran on 582bd326. *Before* is its parent's protocol with the same adversary, except in the whole bound, where it is the older adversary's figure, and so too kind.

| | typical | slowest 1% | climbs over 2 ms | median climb | slowest found | limit | what the slowest wait for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the mission, before | 0.74 | 0.86 | | | 1.05 | | |
| after | 0.74 | 0.85 | | | 0.97 | | |
| one bus out, before | | | 8 of 22 | 1.84 | 22.2, and two more over 20 | 1.7 | A carry |
| after, the same climbs | | | 4 of 22 | 1.83 | 62.7, and then 2.45 | | A carry, after a babbler has forked its own log |
| after, all | | | 6 of 49 | 1.77 | 62.7, 15.6, 2.99, 2.45 | | Likewise. All six have a babbler of its own frames. |
| the whole bound, before | | | 13 of 16 | 3.34 | 7.62; 23.9 in a stored input | 2.4 | A carry |
| after | | | 21 of 21 | 3.50 | 27.0, 17.6, 5.86; 8 over 4 | | Lost frames, read-backs, and then a further fault |

**Both goals are missed.** They were at most 4 late climbs of 64 and none past 2.3 ms with one bus out, and none past 4 ms in the whole bound. The input that takes 62.7 ms takes 63.2 on the build before, and beats the analysis' 38.7 ms for `all`.

## What stands in the way

- **[A babbler that forks its own log](bugs/time/babbler-forks-its-own-log.md)** is a third failure that the bound does not count. It is the next thing to cure.
- **A dispute leaves no room.** The limit of 1.7 ms has none in it. With two forked computers, the frames that we read add up to 1.96 ms: one that blocks (135 µs), the tick (405), two lost (310), one that slips in (135), five vouches (450), two objections (100), two vetoes (230), a hold (49) and three assents (144). A read-back adds 215.
- **The gates lose frames** beside a cable that half works: 6 to 12 in the climbs that we read, at up to 160 µs each.
- **A burst after an objection has every open frame read back,** at 108 µs for each stream. Eight of the 21 climbs have read-backs, and up to eleven. To ask the senders to repeat their vetoes would take one frame, but a veto has no bit left for a salt.
- **Once a message is late, any further fault counts,** even one beyond the bound. In 14 of the 21 a node fails 1.7 ms or more after the submit. So no search stays under 4 ms while any passes 2.
