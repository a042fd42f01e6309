# Testers of fixes

## The problem

At 0.8.0 most of the worst bugs lay where two features meet, and random campaigns met none of them. A cure can add such a bug as easily as a feature can. So each batch of cures went to a model tester that had written none of it, with the release beside it for comparison.

## What they found

| change | finds | of those, not in 0.8.0 | what became of them |
| --- | --- | --- | --- |
| 0.8.0 itself: clients' records, the operator's tools, the core at its limits | 15 | | 13 cured |
| Fetches and backups | 2 | | cured |
| States and streams' numbers | 4 | 2 | cured |
| [Covered ranges](covered-ranges.md) | 2 | 1 | the new one cured |
| [A run's own files](a-runs-own-files.md) | 6 | 2 | 4 cured |
| [Making way for upkeep](making-way-for-upkeep.md) | 4 | 3 | cured |
| Live backups and the ground link | 5 | 5 | 4 cured, and one is the price of refusing other users |
| [Gateways' gaps](gateway-gaps.md) | 5 | 5 | 2 cured |

Every batch had a find within half an hour, and nearly every larger one had a regression. The cheapest method was the best: the same input on both builds.
Three times a tester ruled that a test or an invariant had become gentler, and each was put back. Two later rulings were met afterwards: the test of flash has its 76,100 bytes again, and the invariant of repeats moves a lone computer's window only while `Line::alone` holds.

The changes after b2214f02 went to further model testers.

| change | finds | of those, regressions | what became of them |
| --- | --- | --- | --- |
| Consent | 2 | 2 | Late ticks on stock adapters are cured. A needless exclusion is open. |
| Claims | 2 | 1 | Both cured, with two cases left by reading. |
| A joiner's room, and waking at a plant's step | 2 | 2 | Both cured. |
| [Gateways' doubts](gateway-doubts.md), and states | 4 | 3 | Open: two false gaps, a missing one, and an oversize state that is silent in firmware. |
| Votes and rests | 3 | 1 | Open: wrong bytes at a babbler, and two needless exclusions. |
| Announcing over the cross-link | 1 | 1 | Open: accepts up to 5 ms late. |
| [Ending an era](ending-an-era.md) | 2 | 2 | Open: both drop accepted messages from final replays. |

Twelve of these sixteen finds were regressions. Most of the open ones came too late for a cure to be tested in its turn.

## Cures that stay although they brought a bug

A cure stays if the bugs that it ends need less to happen than the one that it brings.

| cure | it ends | it brings |
| --- | --- | --- |
| Covered ranges | Eight losses, which need plain swaps or one old disk. | A loss after about 80 restarts beside a dead computer, each of which leaves another stream's last message. |
| Counting each frame once | Wrong fates, repeated readings and false gaps, with one fault or none. | Three ways in which a gap is too small or missing, with two or three faults each. |
| Real copies of a run's files | Runs that write to the user's files, and pass a failing program. | Two loud refusals or failures of sound programs. |

## What they cost

Kestrel-9's mission, in wall seconds: the medians and ranges of four runs each, in turns, on an idle machine. The new build is b2214f02.

| | 0.8.0 | new |
| --- | --- | --- |
| A process per node, 1 core | 2.92 (2.67 to 3.22) | 2.80 (2.66 to 2.87) |
| `--in-process`, 1 core | 1.24 (1.16 to 1.54) | 1.32 (1.24 to 1.67) |
| 20 vehicles, 4 cores | 15.2 (14.8 to 17.1) | 16.5 (13.8 to 18.2) |

The medians lie within the old ranges, but in one process the new build was slower in all four pairs, so a loss of 5 to 10% is possible.

A sensor's flash grew to about 77,300 bytes, past its budget of 76,100. The budget stays, as a known failure. Of eleven further compiler flags the best saved 244 bytes. Moving each stream's deadline into the table of cadences would save about 700, and is not tried.
