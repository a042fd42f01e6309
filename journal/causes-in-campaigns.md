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
It would have to wake once more in each beat, and the analysis would have to allow every class for that round. So the planner should switch it on only where a release can outlast the last beat before its deadline. That is not built.

In 426, a computer that returned from a pause of 4.7 ms stood in the instant that its first vouch went, because its stall had run while it was shy. That stall should begin when its shyness ends.
