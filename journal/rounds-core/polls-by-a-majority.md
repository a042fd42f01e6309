# Polls by a majority

**Problem.** 142 of 20,000 campaign seeds removed a failed node late, and 3 removed a correct one. On vehicles at 65% load, a
burst on a node's only bus removed it, and a cut that took off dozens of nodes was always late. [Earlier rules](late-removals.md)
had each mended one cause, and the detector had become hard to read. A script sorted the 142 by their frames:

| cause | seeds |
| --- | --- |
| Exactly half of all frames were lost, which is not yet an outage. | 32 |
| No round ended for over 8 ms, mostly because the quorum needed a computer that was behind. | 31 |
| The view came in time, but one member was behind. | 30 |
| A second fault, a relay or a vouch used up the last milliseconds. | 28 |
| The node reached only a minority of the computers, which vouched for it. | 21 |

## What was chosen

A poll bears its sender's seat and names a set of members. A verdict needs k+2 polls on each bus, and polls from a majority.

| it replaced | because |
| --- | --- |
| Wariness after a stall, and a round to confirm a verdict | The small side of a cut has no majority of polls. |
| Voters that object to a removal | A majority has already missed the member. |
| Verdicts that lapse and are renewed | Polls go on while the case is open, and a verdict lasts as long as its majority. |
| Followers that stand back after a failed poll | No two computers send the same frame. |
| Vouches dated on the shared clock | A vouch only quietens the polls. The voucher times the member itself. |
| Waiting out a burst only on the bus where the node was last heard | A node can lose a bus just before the burst, so both count. Nobody gives up a bus in a burst's first 50 frames, which ends it in about 4 ms. |

A bus is *minor* at a computer if too few computers can be reached from it. What a node says there is then no sign of health,
and its requests to join go no further. The life-sign period is the shortest, down to 6 ms, that takes a sixth of the spare bus
time. Kestrel-9's stays 15.6 ms, and its load 86.8%.

Of the same 4,000 campaign seeds, 14 have a late removal, against 29. Other changes to the core landed in between.
What is left is mostly 50% noise, a member that is behind, or a quorum that needs a computer that is. Two cuts, or cuts
that keep moving, still make removals late on a nearly full bus.

## Tried and dropped

| option | result |
| --- | --- |
| Only a period of 7 ms, on vehicles of up to 14 nodes | 21 late removals in 4,000 seeds, against 29. |
| A shorter period for every computer | Up to 0.5 points more load on buses that are 94% full. |
| Polling everybody once more than f are condemned | The replies took 2 ms and held up the first verdicts. Sets alone were enough. |
| Polls that are never held back when many are overdue | 24 failing runs against 27, of 176. One that has waited a round period is now let through. |
| Refusing to vote for a condemned leader | No script could tell the difference: such a leader is deposed anyway. |
| Fixed phases for life-signs | Not built. A message could then stand in only at its node's phase, which raises Kestrel-9's load. So its removal stays unproved. |

## What went wrong

- A reply took both buses, and its form alternated across both. When one bus lagged, replies looked like repeats there, and a
  single cut removed correct nodes. A reply now takes only the bus of its poll.
- Two computers took turns at polling, and starved the third that the majority needed.
- Removals in quick succession made seven rounds within one short cut. Answers from a computer that was behind then passed for
  future rounds, and correct members left. A commit is now compared with the last one that had its number.
- The adversary beat the first analysis, 35.6 ms against 34.5: two vouchers each rested on the other's vouch. We had also
  argued that a relay could no longer put a removal off, and the same run showed that it can. That term is back, and a relay
  now takes its dated form after 2 ms. Some small vehicles still miss their proof at f = 1 under the whole bound, by about 1 ms.
