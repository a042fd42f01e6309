# A budget for what outranks a refill

## The problem

The [pulling refill](pulling-refill.md) still lost accepted messages inside the stated limits, in seven stored inputs. In four, a fault repeated every 4 to 24 ms.
Traces showed 1,000 to 1,800 frames of lists and inventories in 400 ms, beside almost no pages. There were three causes, and each made the others worse.

1. Nothing limited the answers, which outrank pages.
2. A hole between two eras was closed only by an undisturbed round of a whole group. So lists grew to 26 frames, and then no longer covered the log.
3. A computer that had restarted called for lists from position 0, so the later part of the log was never listed.

## How designs were compared

The hard set has eleven inputs that had lost data, with four seeds each. Its cells count runs that lose data inside the limits. The first rows used ten inputs and three seeds.
One change of timing moves a count by about three, so only larger differences mean anything. Each row includes those above it, unless it says that it was dropped.

| design | lose | of |
| --- | --- | --- |
| Before | 24 | 30 |
| Servers hold back lists after 300 frames, and then get a quarter of the time | 22 | 30 |
| Holes close without a group, and pages shrink only when one is cut short | 16 | 30 |
| 150 frames and an eighth, and askers wait too, but lists are not held back | 10 | 30 |
| Lists are held back again, and holders ask on behalf of computers that have no table | 12 | 40 |
| Dropped: a computer copies as soon as it has its own list and one more | 14, against 10 | 40 |
| Dropped: each round moves on to the next part of the log | 11, against 13 | 40 |
| What was kept | 15, against 29 before | 44 |

Two changes were measured alone. Keeping the pages that pass before a computer has a table hardly changed the count, but cut one input's losses from 852 messages to 61.
Sending a scarce page before a rinse took slow software from 16 losses in 59 seeds to 4.

## What was built

`bus/budget.hpp` keeps two debts, one for applications' fetches and one for the stack's own answers. A refill's frames pay both. [The manual](../docs/disk.md#sharing-the-spare-time) gives the shares.
The special rule that delayed a returning computer's mend is gone, since servers now hold mends back with the lists.

## Wrong guesses

- A smaller share for answers was expected to be the whole cure. By itself it cured almost nothing, since a computer that had restarted could not pull without lists.
- Holding lists back without a limit let one rebooting computer use up the budget, while the others copied by stale tables. No list now waits over 150,000 bit times.
- Every restarted computer at first called for lists at once. One that rebooted every 4 ms then filled the bus. It now waits for up to one sync's time.
- Scarce pages at first went before rinses on every vehicle. On Kestrel-9 the new era then stalled for want of members, and two carries cost 45 ms. Only slow software does that now.
- Moving to the next part of the log in each round made computers disagree on which part was being listed, and once call each other without end.

## Results

Six of the seven inputs now keep their data. So do seed 95314 of `experiments/refill/swaps.py`, and an input in which a disk was damaged while there was no group.
Two of the six owe that partly to their seeds, so inputs with other seeds were added that still lose.

**Fresh plans show no gain inside the limits.** Of 1,000 plans that swap every disk beside repeating faults, 4 lose data inside the limits before and 4 after, two of them the same. With those past the limits, it is 47 and 40.

These plans of `swaps.py`, from seed 4711000, were fresh too.

| kind | plans | lose data | for comparison |
| --- | --- | --- | --- |
| single | 480 | None. A rejoin is late in 3. | Those 3 were late before. |
| stated | 660 | None | |
| full | 750 | 3 inside the limit, 97 messages | Before: 4, and 2,619 messages |
| tight | 1,012 | 67, all past the limit, 69,079 messages | 0.5.0: 68, and 54,283 messages |

The three full plans are seeds 4711284, beside a flapping computer, and 4711855 and 4711880, beside a power cycle. They have not been traced.
Of 3,000 campaign seeds from 47110000, 31 fail against 33. That build lacked two last small changes to the budget.

## A second step: newcomers, snapshots and hellos

The 35 inputs that still lost data, or once had, were run with three seeds each. Each change is shown by itself. The inputs were chosen for failing, so any change of timing gains a few.

| change | runs that lose data inside the limits, of 105 | messages lost in all 105 |
| --- | --- | --- |
| None | 56 | 18,665 |
| A computer that has been heard since the call is not absent, although its list is late | 44 | 15,227 |
| That, and a computer that lacks lists does not replace another's page | 42 | 14,110 |
| Without a group, a round is not begun again at a higher rank | 52 | 15,268 |
| One snapshot in 60 ms | 51 | 17,885 |
| Hellos half as often | 52 | 17,683 |
| Dropped: mends wait whenever entries are scarce | 55 | 19,252 |
| All but the last | 36 | 10,197 |

The rations had been expected to matter most. The largest gain came from the first change, since a computer that took another for absent had asked again for what that one already held.

This step does gain on fresh plans. Of 700 with repeating faults, 2 lose accepted messages inside the limits against 7, and one more leaves a hole before an accepted message.
Of 168 that swap each disk as early as the earlier build's run allowed, 9 lose data against 12, and 5 of the 9 are inside the limits. Of 3,000 campaign seeds from 47220000, 48 fail before and after, with 2 new and 2 cured.

The ration of one snapshot in 60 ms then made two rejoins late on Kestrel-9, so this step was never released by itself. It became part of [the stream of pages](streaming-refill.md).
