# What makes campaign runs fail

**Problem.** At most 0.9% of random runs may fail. Of 4,000 seeds from 1200000000, 64 did. We shrank 52 of them, to learn which cause is worth most. None loses data or gives a wrong answer.

| cause | runs | examples, by their place among those seeds |
| --- | --- | --- |
| No fault at all. Many messages are released together, and the last is confirmed by the beat that follows its deadline, a few percent late. | 14 | 406, 771, 2644 |
| A removal waits for a carry, a founding or a returning computer. | 10 | 218, 426, 2197 |
| A rejoin on a slow bus. In the two that we traced, the snapshot began at once, and the join came 170 ms later. | 7 | 963, 2118, 2262 |
| A computer is briefly cut off under a babbler that has no guardian, and reports `excluded` only after the babble. | 4 | 298, 1197, 1958 |
| An accept waits beside a failing disk and an absent computer. | 4 | 2048, 2504 |
| Others, one or two of each. | 13 | |

## Tried: a round for a message that is nearly due

A computer vouched at once for a message that the next beat would confirm too late. That cured only 4 of the 14. The likely reason is that a calm computer sleeps through frames that are not urgent, and so cannot know.
It would have to wake once more in each beat, and the analysis would have to allow every class for that round. So the planner should switch it on only where a release can outlast the last beat before its deadline. [A later entry](strained-plans.md) does so.

In 426, a computer that returned from a pause of 4.7 ms stood in the instant that its first vouch went, because its stall had run while it was shy. That stall should begin when its shyness ends.

## Carries after an outage, and vouches after a pause

With both buses dead for 1.2 ms in every 4.2, and no other fault, the group restarted on every seed. A computer that had been cut off would not carry for 8.5 ms, in case others had heard more, and so never did.
These are restarts in 12 seeds, for that fault and for `flickering-links` (5 s).

| change | dead buses | flickering links | verdict |
| --- | --- | --- | --- |
| none | 36 | 808 | |
| It carries at once (8 seeds, against 24 and 2,208 in 20 s). | 8 | 1,429 | No: rejoins became late in 5 runs. |
| It carries once every computer that stands has told of a log that is no longer. | 18 | 759 | Kept. |
| Also, its wait for news from the others starts again when it is cut off. | 11 | 733 | Kept. |
| Also after bursts, and for members that are no computers. | 16 | 718 | No gain. |

What is left are three-way forks, which need more probes than fit between two outages.

A computer that returned from a pause was shy for 3.9 ms, even if its queue held vouches that waited for its own. The others stood after 2.2 ms. It now vouches at once in that case.
That cures `burst-after-a-cut-and-a-pause` on 4 of 4 failing seeds, and `carry-after-a-short-pause` needs no carry any more.

## What the interface asks and no design can give

- **An accept beside a failing disk.** A computer returns after 200 ms, and its disk is needed. A message that was delivered 35 ms before that has three syncs left of its 50 ms, so it is due 15 ms after the return.
  One sync takes 5 of those. So 35 ms of log must be copied in 10 ms, beside new traffic, which needs a load under 22%. These were 6 of 51 failures.
- **An exclusion after a babble without a guardian.** A cable is cut with nodes on both sides, so none can tell that it has missed frames. A babbler then holds the bus for over 20 ms.
  No frame can tell the smaller side before its excuse has run out, and it cannot stay, since its log differs. These were 3 of 51.
- **A removal whose 20 ms have nearly run out** when a further fault costs the quorum. A founding needs at least one sync.

A computer that has itself been paused or has babbled does know that it may have missed frames, so it now steps out under a jam even if it is among the first majority.

## Two regressions that the whole suite found

The new refill leaves a slow bus idle sooner, so in `slow-eras` a returning computer now speaks in the middle of a skip of eras. The caller then shortened its skip, lacked that computer's backing, and began again 47 ms later.
Rejoins were late on 17 of 150 seeds, against none. Three changes together leave none again. A skip is finished once it has begun (13 of 120 by itself). A caller that has skipped too little calls again at once (17 of 150 with both, since a latecomer's snapshot then delayed the founder's rinse).
And on a slow bus no snapshot is sent while joiners are rinsing for the first view, unless its beats are short: there, that too made `forgetful-voter` late. Announcing no disks before that view left 7 of 150, but made rejoins late on every seed of `forgetful-voter`, so it is out.

The analysis now counts the announcements that a late beat can cause, which cost the first DBC example its proof by 0.3 ms. On a quiet bus, a sporadic stream therefore no longer waits for its sender's slot. No shipped vehicle's plan changes.

## Kestrel-9's 2,000 seeds from 31000000, and 5,000 classic ones from 32000000

They had 12 and 56 failures. Late accepts were 6 and 13 of those, and deadlines or refusals 1 and 26, none of which we traced. We shrank the rest.

| cause | seeds, by their last four digits | state |
| --- | --- | --- |
| The gates choose a cable for a node that has failed, or that has no vote. | Kestrel-9's 1566; 0903, 2092, 2667, 3316, 3623, 4666 | Sorted by their faults alone. |
| A joiner has a stale log, or a leaver an old view. | Kestrel-9's 0478 and 1571; 4735 | Cured. |
| One computer is missing, one disk blank and one failing. | Kestrel-9's 0769; 0021 | [No design can work](bugs/recovery/old-blank-and-missing-hide-a-skipped-era.md). |
| A voter fails while another computer rejoins, late in a third's removal time. | 2892, 4810 | Open. A computer with a log and no vote is silent, so the others' timeouts do not run. |
| A node fails between its join and the first view. | Kestrel-9's 0413 | [Open](bugs/membership/joiner-fails-before-the-first-view.md). |
| A computer that stands goes on sending, and its list of 48 frames then takes 35 ms at its guardian's pace. | 2536 | Open. |
| One of four computers dies while another is cut off, so two have read its last frame. | 0638 | Open. It may have delivered that frame, so a carry cannot drop it, and no majority upholds it. |
| Late rejoins on slow buses, and a removal in heavy noise. | 0395, 0403, 1262, 1476, 3267 | Not traced. |
