# Aiming at marks

## The problem

Sixty long random runs found none of three bugs in a rover, each of which needed a fault within milliseconds of a mode switch. A prototype then tried several searches on the satellite Tern, with its programs linked in.
These are its core-seconds for each hit, with the hits in brackets. The counts are small, so only large ratios mean much.

| search | view | rejoin | cold |
| --- | --- | --- | --- |
| the usual draw | none in 387 | 193 (2) | 387 (1) |
| short runs at random times, forked | none in 101 | none in 101 | none in 101 |
| around the mark | 28 (5) | 71 (2) | none in 142 |
| around the mark, forked | 3.5 (8) | 8.6 (8) | 47 (2) |
| around any rare moment, forked | 30 (3) | none in 91 | none in 91 |

The rejoin bug needs a fault that ends before the mark. No trigger can place that, so there must be a rehearsal.

## What was left out

The prototype also looked for 23 mutants of Kestrel's own core. Three fell to every search within seconds, and 16 to none. Of the other four it detected these many, counting each family once:

| search | core-seconds | runs | detections | checks broken in 0.7.0 |
| --- | --- | --- | --- | --- |
| random vehicles: the usual draw | 199 | 1,161 | 3 | 6 |
| short runs at random times | 196 | 4,864 | 2 | 10 |
| aimed | 196 | 5,033 | 1 | 9 |
| aimed, with swarm choice of two to five kinds | 195 | 5,620 | 0 | 13 |
| aimed, with feedback on triples of events | 183 | 3,791 | 1 | 3 |
| two small vehicles: `--relentless` | 100 | 2,105 | 5 | 4 |
| aimed, with swarm choice | 100 | 8,869 | 6 | 3 |
| feedback on triples of events | 100 | 7,969 | 6 | 4 |
| feedback on basic blocks | 93 | 4,236 | 1 | 4 |

So neither coverage feedback nor swarm choice is built. Feedback on basic blocks did reach two guards, in 52 and 18 runs, that random faults never reached, but it saw the sound code's branches, which a real bug lacks.
Feedback would also need rounds with a barrier, or a seed's run would depend on how many others had been flown.

## The decisions

| question | taken | instead of |
| --- | --- | --- |
| What is a seed? | One run. Sixty-four share a rehearsal, and make one batch. Ledgers, baselines and `--seed N --seeds 1` needed no new kind of name. | The prototype's family for each seed, with children named 17.5. |
| How is a mark aimed at that only a fault leads to? | A run that finds one is the rehearsal for later runs of its line of eight. One seed alone costs at most seven more runs. | Rehearsals with random faults, which are flown for nothing else. Or a second generation drawn from the whole family, where one seed costs 32. |
| When does a run end? | 250 ms after its last rejoin is due, doubled again and again with a chance of 0.4. | The scenario's end, which for an early mark costs a whole run. Or a fixed tail, which can never see a bug that shows late. |
| What if a program objects to an early end? | A run that fails is flown again at full length, and that one counts. | Blaming it for a manoeuvre that the campaign cut short. |
| What does a saved failure have? | Fixed times. | Triggers, which cannot state a fault before the mark. In the prototype they kept 100 of 120 failures under other reaction times, against 87. |
| What if a named mark is never reached? | The campaign fails only if none is, as with triggers. | An option, which nobody would give until a misspelt name had passed for a month. |

`marks` in a campaign's `summary.json` already held the counts of rare paths. It still does without `--around`, for scripts of 0.7.0, and they are always in `rare_paths`.

## States that differ

A node sent only a digest of each state. Sending every state whole would cost a large one 200 bytes of claim for each 200 bytes, at every position. Asking for it after a difference fails when its node is dead, as it often is.
So a node sends the pieces that have changed, and the bus keeps the last 16,384 changes by which to go back. What it shows must match the digest, so a lost piece or a resume can only leave the bytes out.
