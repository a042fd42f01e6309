# Judging one channel

**Problem.** The checker excused any restart of the group that followed a cut, and had no notion of a node that the wire
had told something else. On one channel that hid the failures that matter, and it blamed the product for keeping only one of
two crosswise segments. It also said `held` of promises that a run had never tested: with no deadline judged, the page was green.

## Trying both segments in one pass

The checker streams, in flat memory. The run must pass with one choice of segment, for each time that the buses are crosswise.

| option | why not |
| --- | --- |
| Guess from the views | Not "tries both": a run that ends, or whose losers are paused, may pass only with the other. |
| Buffer the events until the choice is plain | Cuts may last to the end of the run, and Recovery's clock may pause for ever. |
| Two checkers from the start | Doubles the cost of every run, and two is too few for the second time. |
| **Copy the checker when a choice is due** | Chosen. Its parts refer to each other by a `Link`, which assignment leaves alone. |

Only the last was built. Readings that fail are dropped after a second if another passes, and at most 16 live at once.
If all fail, the one shown is that whose losers stayed in the view for the least time. The fewest breaches would be the wrong
rule, since the wrong choice is often beyond the bound and has just one. Checking 30 s of the mission takes 0.30 s of processor
time, against 0.29 s before. What went wrong: the scan of the disks could be run only once, so the second reading found
every message lost. No made-up history showed it, since their log is a map.

## Behind needs the frames

"Missed a frame" and "overflowed its queue" are not in a history. The frames come ahead of it in batches, so they now wait in a
queue and are taken in time order. That also lets the checker ask who was in the view at each failed attempt. One node that
stays bus-off used to leave 5.7% of a 2 s run's deadlines judged, and now leaves 74%: all but the 500 ms after its removal.

Without frames, both checkers give the benefit of the doubt. On 1,355 campaign runs of up to 16 nodes they differed on 8, and on 366
relentless ones on 1. Three were mistakes, now mended: a refusal at the instant of joining, a repair that left a wrong plan in place,
and the assumption that a cut misses nothing while there is no quorum. Two come from that benefit of the doubt, one from a power cycle that cut a crosswise
restart short, and three were not traced.

## Where the words leave a choice

| question | taken | why |
| --- | --- | --- |
| Does a quorum that is lost for under 3 ms excuse a restart? | Yes | The 3 ms limits only what being behind excuses. |
| Does being misled cost the quorum by itself? | No | Otherwise the 30 ms rule would never apply to it. |
| Is a fault dated by its start or its end, for the 30 ms? | Its start | A crashed computer is not correct for ever after, which would make the limit empty. |
| Have the winners a grace after the first 20 ms? | Only if the buses were crosswise for less | "From then on the product keeps every node." |
| May a leaver say `unknown` before `excluded`? | Only as the group restarts | It must give its outcomes first. Its own `excluded` had excused any `unknown`. The first cure asked for one instant, and failed 4 sound runs in 5,000. |
| Is Recovery held in a run without faults? | Not judged | Nothing could have broken it. |
| One bus dies as the other ends a jam: who is wrong if a node is excluded? | The protocol | Every node has a working bus throughout. The rounds core failed 8 of 30 start times, and this one fails none. |

## Both cores by these words

`kestrel campaign --seeds 5000 --seed 31000000`. The rounds core is 4752f98 with f588a13, 32d0aa0, 8b99330 and e46fb82
applied. Its buses arbitrate apart, so no misled node is recorded for it, and it is held to the crosswise rule that it was not built for.
Its checker lacks the leaver's rule above, and a few draws differ between the two commits (1,710 power cycles against 1,676).

| | rounds core | this core, at 75ff064 |
| --- | --- | --- |
| failed runs | 145 | 146 |
| with wrong bytes or a duplicate | 10 | 0 |
| with a needless restart | 18 | 0 |
| with a needless `unknown` | 17 | 7, of which 4 were the checker's mistake above |
| Membership, Timeliness, Recovery | 40, 98, 18 | 70, 66, 43 |
| restarts of the group, excused or not | 2,419 | 2,345 |
| exclusions | 8,936 | 10,065 |
| misled nodes | not recorded | 1,470 |

Most restarts in both are the campaign's own power cycles and resumes, about 1,900.
