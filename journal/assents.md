# What ends a dispute

**Problem.** After an objection, readers wait for the vetoes by timers, and infer from gaps whether they have missed one. Each new kind of delay needed a new case: a babbler, a stuck adapter, an outage.
A split from a minority of the computers got 36 of 364 aimed misreadings delivered, and a babbler 6. The same rules were slow. One error looked like a missed veto and cost a second round,
so 20 of 24 searches with one bus out made an attitude message of Kestrel-9 late.

## Options

The first three rows are from two earlier studies. The searches are `adversary --faults all --one-bus-out`, of 1,500 steps.

| option | wrong bytes | late searches | verdict |
| --- | --- | --- | --- |
| Timers, and a second round after a silence | splits, babblers, outages | 20 of 24 | In use. |
| A second round after every objection | A vouch outranks a waiting veto. | not searched; 15 of 500 campaign seeds fail, for 5 | No. |
| One or two assents, which each reader judges by the gaps that it saw | After an outage 54 of 4,008, for 24. Splits as before. | 1 of 24 | No. |
| Each computer first hears a slow frame pass, and then assents | none | Not built for prompt hardware: 100 µs more by arithmetic. | Kept for other hardware, and after bursts. |
| **A majority's assents, ranked below the vetoes, and a hold after the vetoes** | see below | 2 of 24, before the last changes | The best. It is not merged: see the last section. |

A reader cannot tell a split from a quiet dispute, so it needs the word of a majority. That also makes one computer's mistake harmless, so all reasoning about time moved into the computers, and a reader only counts.
An assent that has lost to a veto would go out before its computer could take it back. The hold takes that arbitration, at 48 bit times for any number of vetoes.

The new frames are remote frames on identifiers that the plan already had. New identifiers would have changed every fingerprint, and so every stored run, even those without a fault.

## What each step gained

Each row adds to those above it, and has a seed of its own, so the counts are rough.

| step | searches over 2 ms | median, ms |
| --- | --- | --- |
| Assents of 69 bits. Second vetoes rank below them. | 16 of 24 | 2.17 |
| Second vetoes wait until they are called for, and one set of assents serves two rounds. | 12 of 16 | 2.2 |
| Those halves may come in either order, and a stand draws no objection. | 7 of 16 | 1.96 |
| Assents of 48 bits. An objection stands for its whole round, and waits for another's. | 7 of 24 | 1.87 |
| A first veto is enough for the frames before one that slipped in. | 2 of 24 | 1.86 |

Brief cuts of two computers then still broke 12 deadlines in a test's eight runs, where the timers had broken none. The three assents cost 190 µs more than hearing one veto pass.

| step | breaches |
| --- | --- |
| Early assents, which outrank the computers' vetoes, for the log before those computers' frames | 13, all with an earlier frame of a cut computer |
| A computer that was cut off takes its vouch back once another's differs. | 3 |
| It also lets the others' vouches go first, and a veto fits its frames in any order. | 2 |
| A round for younger messages waits for the assents. | 0 |

## Wrong bytes

Four sweeps of `VetoProbe` ran as the design changed, with 15,960, 15,945 and 9,045 cases, and then the default size. Apart from a silenced sender and a missed objection, they delivered 1, 1, 2 and 3.
None was by a split from a minority, of 2,730 in the first three.

| cause | runs | cure |
| --- | --- | --- |
| A babbler's old vouch | 1 | Only a vouch as long as the one that differed clears its computer. |
| A carry took a frame whose sender had sent over 20 since | 1 | A computer is taken to remember more. Other senders still show it. |
| A reader missed a vouch, and took the objection for a babbler's | 1 | It needs an unbroken bus. |
| A sender with two failed frames sent no complete veto | 1 | None |
| An error-passive sender rested after a 30 ms outage | 2 | The computers wait out that rest. |
| One error in the objection, with three computers | 1 | An error prolongs the wait, and the analysis pays for it. |

With all three patches, the default size delivers none of 4,275. Nor do 5,445 fresh cases on `six-nodes`, one mailbox and stock adapters.

## Wrong guesses

- **"Waivers are now needless."** Without them, 28 of 40 runs with a mended cut removed a node late, against none. They are back, but only from a computer that has heard the objection.
- **"A veto always outranks an assent."** After a long jam a veto is veiled, and so has 29 bits. The assents now have the next identifier.
- **"Four bits are enough for a short assent."** A reader behind a split had two assents, and took one of the next era for the third. Short ones now count only just after their round.
- **"Once is enough."** A brief split hid each computer's assent from the others, and all then held back for good. One that still holds assents again after the next round.
- **"An objection that follows no vouch is a babbler's."** A reader had missed that vouch. It now also needs an unbroken bus.
- A babbler's repeat of an old vouch made a sender forget that its computer differed, so the sender never vetoed. That was an old bug.

## Left

The design is in [`experiments/assents`](../experiments/assents/README.md). It was not merged, because these are not done:

- No campaign has been compared, so its failures, exclusions and restarts are unknown.
- `OtherPlan.OnlyOneOfTwoBusyGroupsGoesOnAfterACut` fails on one seed with stock adapters. About a dozen stored runs moved, and were not read again after the last changes.
- On an earlier build, the two `slow-start` runs of the corpus broke Durability. That was neither traced nor tried again, and comes first.
- The adversary's figure is from before the steps for brief cuts. The Cortex-M4 budgets, the mutants and lint have not been run.
- Kestrel-9's proved bounds are unchanged. But the last patch takes the attitude bound of `six-nodes` from 1.72 to 2.61 ms, and so costs it its proof. Its term counts every loss in the whole bound, which is more than can fall in the wait.

It also leaves these:

- On stock adapters an outage can drive the sender bus-off. A longer wait after an error cured none of four such runs.
- A sender with two failed frames sends no complete veto.
- The probes excuse any fault of the sender that begins before the delivery, and aim only cuts at the objection itself.
- Babblers that fork their own log, short pauses of every computer, and floods of life-signs still make attitude late.
