# Ending an era beside a dead computer

**Problem.** The hole after an era was closed only when every computer lacked it. One dead computer and one power cycle therefore stopped every replica for good, left replays provisional, and gave the lists two more runs for each restart. After 400 restarts, swaps at the promised pace lost 444 accepted messages. [final-replays](final-replays.md) had argued that a majority cannot seal an era. That holds only if a disk keeps no record of what it may have lost.

| option | result |
| --- | --- |
| Close once a majority lacks the stretch. | Cures the tests, and voids an accepted message after one swap. |
| A mark on new disks alone. | Unsafe. An old disk rejoins, the power fails, and the other holder stays dead. |
| Each start raises the mark. | Safe, but no disk is a witness after a power cycle, which is the case to cure. |
| **Raise it before joining, unless the founding missed just f. All that the founding heard give evidence.** | In use. |
| A returning computer takes over the closings before it joins. | Not enough, by reasoning. Founders get their votes without joining, and with five computers a returner can be told by a majority that has forgotten. It would also put a survey and a sync before each such rejoin. |
| **A computer that may have missed a founding does not count in earlier eras.** | In use. It delays no join. |
| An ordinary closing as the jury's first step. | Unsafe with a shelved disk. After one loss a single closing is left, and an entry wins over that. So a *bar* is a mark of its own, and one disputes an entry. |
| The jury works from the refill's lists. | Not built. Inventories already decide what is safe, and need no window. |

## The model

`tests/models/endings.py` has one message, restarts, rejoins, copies, and disks that are replaced by blank ones or by any earlier copy and put back. Evidence, bars and closings are separate steps, so each can be stale.

| computers, restarts, losses | states | breach |
| --- | --- | --- |
| 3, 2, 1 | 56,034 | None. Each of seven rules, left out, gives one. |
| 3, 2, 2 | 212,969 | None. |
| 5, 1, 1 | 201,252 | None. |

Its first run found a founding in which no disk knew of the one before. With three computers that has no quorum. With five it has: two jurors' disks are old and blank, and the third is missing. So a founding beside a blank and a missing disk makes absentees of all. No search was large enough to show that this rule is needed.

The model leaves out damage, and that an absentee counts again once the hole after its entries is closed.

## Choices

- **The jury waits 200 ms** if its evidence would outlast a restart and only one era is open. A computer that returns by then ends the era as before, and its last messages are accepted.
- **The mark goes with the era's own sync,** so a restart takes no longer.
- **A computer that is too young to follow a call syncs its mark as soon as it hears one.** At first it did so between the founding and its join. Where the leader crashes every 24 ms, that took the group's restarts from 12.5 a run to 30, and cost a third of the accepts. It is now 12.7. A wrong guess was that the jury's own syncs held joins up.
- **One that starts beside a working group voids its mark at once,** and writes the true one after its snapshot. To wait for that second sync gave 16 restarts in those runs, and 12% fewer accepts.
- **A computer whose disk fails joins without its mark.** That disk has taken no write, so it is still the old one at the next restart. The checker's label calls such a run inside the limits.
- **A torn write is no damage.** Any other unreadable bytes in the four newest log files make the disk no witness at that start.

## Gains and costs

| | before | after |
| --- | --- | --- |
| 400 restarts beside a dead computer, then swaps 0.7 s apart | loses accepted messages | loses none |
| 80 eras with a last message each, five computers | loses 53 | loses none |
| Replicas after a power cycle without a computer | never in step | in step |
| A computer reboots every 200 or 300 ms beside a dead one | accepts stop | accepts go on |

`experiments/eras/attack.py` aims restarts, returns and old, blank and full disks at these windows. In 440 runs no promise was broken. Of 247 that ended beside a dead computer, 194 had their replicas in step. Most of its runs have a second fault.

A message whose only copy is on a computer that stays away for over 200 ms now ends as `unknown`, where it could be accepted on that computer's return. With five computers, a blank disk and a dead computer, a replay of the last era is provisional from its start, and not only from its end.
Each start and each log file has 48 more bytes, and an inventory at least 7 more bits.

## What is left

`era-stays-open` is what the limits impose: the disks then look just as they would if the missing computer had the only copy of an accepted message.

`jury-is-interrupted` is not. If fewer than f computers are missing, the founding raises the marks, and the evidence is only in memory until the bars are synced. To record it with the era would cure that. A lone bar can be finished only with numbered ballots.

By reasoning, an entry that was never accepted could still become final against a jury's closing, in two ways. Each needs a lost disk and a juror's death within a few ms of the absentee's return. The absentee has also synced a call that nobody heard it follow, or the rest of the hole is closed while the last bar is unseen.
