# When data gives way to a refill

## The problem

Data gave way as soon as any computer took accepted entries for scarce. A real refill lags the ideal one a little, so at the promised pace that is so after most second swaps.
Of 3,954 plans of `experiments/refill/fresh.py`, 204 had messages refused within the bound. Three unhurried swaps on `six-nodes` refused 1,594, although nothing would have been lost.

## What was tried

Each row has about 1,977 plans from seed 8000000. The variants are in `claim-variants.patch`, which applies to 0.7.0.

| rule | plans that lose | refuse | miss a deadline | rejoin late |
| --- | --- | --- | --- | --- |
| As in 0.7.0 | 52 | 107 | 6 | 6 |
| A claim once the pages are 8,000 bit times behind half of the spare time | 54 | 4 | 1 | 8 |
| Behind 80% of it | 55 | 7 | 3 | 8 |
| Idle time does not count as theirs | 54 | 4 | 1 | 7 |
| A claim is renewed only while they are still behind | 55 | 3 | 0 | 7 |
| Data never gives way | 53, and 4 past a limit | 0 | 0 | 9 |

So giving way hardly changes what is lost inside the limits: the time that it frees counts as spare, and the next swap comes sooner. It matters only past the limits.
The allowance of 8,000 bit times was too short. One rejoin set off a claim, which refused 966 messages in the unhurried swaps. With 16,000 or more none is, and 24,000 was kept.

**The claim alone lost data that 0.7.0 keeps,** in six stored runs. Five are past the limits. Two more rules were added for those, and the table shows each by itself.

| stored run | claim alone | and the pace of the swaps | and a short wait | all three |
| --- | --- | --- | --- | --- |
| `swaps-no-patient-data` | 195 lost | 0 | 195 | 0 |
| `swaps-short-log` | 30 | 0 | 30 | 0 |
| Kestrel-9, four disks in two bunches | 95 | 0 | 0 | 0 |
| The same as a sensor flaps, which may lose 250 | more | within that | more | within that |
| Four replays beside three swaps | 119 | 119 | 0 | 0 |
| `paced.py`'s seeds 62051 and 62163 | 117 | 117 | 0 | 0 |

- **The pace of the swaps.** Unhurried swaps and hurried ones look alike at the second swap, but for the time since the first. So a holder expects the next as soon again.
  With the mean gap in place of the last, the two bunches lost data. Judged to the very end of that time, a few last entries set off claims in two stored runs.
- **A short wait.** The slowest data waits unasked as an alarm begins. For half its deadline, that refused messages on `six-nodes`. For a quarter, the run with four replays lost 63.
  A third was chosen with those tests in view. Waiting for as long as the alarm lasts missed 89 deadlines on a slow bus.
- **The end of a claim.** At 125 kbit/s a claim lasts 240 ms, and refused messages long after nothing was scarce. It now ends with the alarm.

## Results

No choice was made on these plans, from seed 9000000. The build lacked the limit on when the pace is judged, and its claims did not yet end with the alarm.

| | plans | lose | messages lost | refuse | miss a deadline | rejoin late | remove late | restart needlessly |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 3,954 | 93 | 6,397 | 204 | 16 | 11 | 1 | 0 |
| All three rules | 3,953 | 91 | 6,347 | 12 | 2 | 9 | 1 | 0 |

## Wrong guesses

- The claim was expected to replace every other rule. It does inside the limits.
- With a retention limit, one swap refused hundreds of messages, and the claim hid that. The cause was another: a disk that had just dropped entries reported that it lacked them, so they looked scarce.

What is still lost is in [the next entry](maps-and-chunks.md).
