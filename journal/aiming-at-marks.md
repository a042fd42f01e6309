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
| What is a seed? | One run. A family of 128 shares a rehearsal, and is one batch. Ledgers, baselines and `--seed N --seeds 1` needed no new kind of name. | The prototype's family for each seed, with children named 17.5. |
| How is a mark aimed at that only a fault leads to? | A run that finds one is the rehearsal for later runs of its line of 16. One seed alone costs at most 15 more runs. | Rehearsals with random faults, which are flown for nothing else. Or a second generation drawn from the whole family, where one seed costs 64. |
| When does a run end? | 250 ms after its last rejoin is due, doubled again and again with a chance of a third. | The scenario's end, which for an early mark costs a whole run. Or a fixed tail, which can never see a bug that shows late. |
| What if a program objects to an early end? | A run that fails is flown again at full length, and that one counts. | Blaming it for a manoeuvre that the campaign cut short. |
| What does a saved failure have? | Fixed times. | Triggers, which cannot state a fault before the mark. In the prototype they kept 100 of 120 failures under other reaction times, against 87. |
| What if a named mark is never reached? | The campaign fails only if none is, as with triggers. | An option, which nobody would give until a misspelt name had passed for a month. |

`marks` in a campaign's `summary.json` already held the counts of rare paths. It still does without `--around`, for scripts of 0.7.0, and they are always in `rare_paths`.

## What it finds

`experiments/aiming/hunt.py` counts core-seconds until the end of the first family with a failure. The machine had 50 to 100 processes waiting for its 32 cores. Tern was the prototype's: its bugs are on only at the second of two switches, and its radio makes the mark.

| program | what the bug takes | first draw | final draw |
| --- | --- | --- | --- |
| Tern, `view` | one fault | 2 hits in 128 runs | 45 to 60 in ten tries |
| Tern, `rejoin` | one fault, before the mark | 3 hits in 128 runs | 45 to 83 in ten tries |
| Tern, `cold` | two computers out at once | 23, 128 and 288. A fourth try was stopped after 896 runs. | 48, 51, 58, 58, 85, 87, 92, 145, 189 and 304 |
| `burn.cpp`, with three harmless marks | one node's restart before the mark, and another's loss after it | 6, 30 and 40 | 17, 22, 22 and 31 |
| `boom.py`, with three harmless marks | a second fault at a mark that only the first leads to | none in 241 | 28, 59, 184, and none in 263 |

The final draw has four changes, made together after the first was measured. It was then measured on other seeds of Tern, but the changes were made with these programs in view, and their single gains are not known.

- **Twins.** I had guessed that a power cycle would show `cold`. It cannot, since the radio that checks then forgets too. All three hits had two computers out at once, which independent draws seldom give. So a second fault is now often the first again, on a node of the same sort.
- **Leads by name.** Every crash made a new `view` mark in `boom.py`, and those drowned the one lead to `takeover`. A name that the rehearsal lacks now comes first.
- **Families of 128, not 64.** The rehearsal and the trunk were a quarter of Tern's time. The price is that 1,000 seeds fill only eight cores.
- **Shorter tails.** The chance of doubling was 0.4.

With their bugs off, no program failed in 2,176 runs of Tern, 1,152 of `burn.cpp` and 896 of `boom.py`. But a few runs in a thousand break one of Kestrel's own promises of time, most often when disks fail or return. So a long campaign of sound programs may still exit with 1, and `programs_passed` is what a gate should read.

A bug like `boom.py`'s is the weak case. Leads are not shared among lines or families, so each must find the first fault again.

## States that differ

A node sent only a digest of each state. Sending every state whole would cost a large one 200 bytes of claim for each 200 bytes, at every position. Asking for it after a difference fails when its node is dead, as it often is.
So a node sends the pieces that have changed, and the bus keeps the last 16,384 changes by which to go back. What it shows must match the digest, so a lost piece or a resume can only leave the bytes out.
