# What ends a dispute

**Problem.** After an objection, readers waited for the vetoes by timers, and inferred from gaps whether they had missed one. Each new kind of delay needed a new case: a babbler, a stuck adapter, an outage.
A split from a minority of the computers got 36 of 364 aimed misreadings delivered, and a babbler 6. The same rules were slow. One error looked like a missed veto and cost a second round,
so 20 of 24 searches with one bus out made an attitude message of Kestrel-9 late.

## Options

The first three rows are from two earlier studies. The searches are `adversary --faults all --one-bus-out`, of 1,500 steps.

| option | wrong bytes | late searches | verdict |
| --- | --- | --- | --- |
| Timers, and a second round after a silence | splits, babblers, outages | 20 of 24 | Replaced. |
| A second round after every objection | A vouch outranks a waiting veto. | not searched; 15 of 500 campaign seeds fail, for 5 | No. |
| One or two assents, which each reader judges by the gaps that it saw | After an outage 54 of 4,008, for 24. Splits as before. | 1 of 24 | No. |
| Each computer first hears a slow frame pass, and then assents | none | Not built for prompt hardware: 100 µs more by arithmetic. | Kept for other hardware, and after bursts. |
| **A majority's assents, ranked below the vetoes, and a hold after the vetoes** | see below | 2 of 24, before the last changes | Chosen. |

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

With those cures, the default size delivers none of 4,275. Nor do 5,445 fresh cases on `six-nodes`, one mailbox and stock adapters.

## Wrong guesses

- **"Waivers are now needless."** Without them, 28 of 40 runs with a mended cut removed a node late, against none. They are back, but only from a computer that has heard the objection.
- **"A veto always outranks an assent."** After a long jam a veto is veiled, and so has 29 bits. The assents now have the next identifier.
- **"Four bits are enough for a short assent."** A reader behind a split had two assents, and took one of the next era for the third. Short ones now count only just after their round.
- **"Once is enough."** A brief split hid each computer's assent from the others, and all then held back for good. One that still holds assents again after the next round.
- **"An objection that follows no vouch is a babbler's."** A reader had missed that vouch. It now also needs an unbroken bus.
- A babbler's repeat of an old vouch made a sender forget that its computer differed, so the sender never vetoed. That was an old bug.

## What the merge found

Campaigns on seeds from 910000000, before and after. No run gave a wrong answer or lost data.

| campaign | runs | failed | restarts | exclusions |
| --- | --- | --- | --- | --- |
| classic | 2,000 | 15, 16 | 935, 937 | 3,643, 3,630 |
| Kestrel-9 | 600 | 5, 5 | 176, 175 | 4,212, 4,213 |
| stock | 600 | 5, 4 | 287, 290 | 1,626, 1,648 |
| FD | 600 | 7, 8 | 275, 274 | 988, 992 |
| forks | 600 | 4, 5 | 165, 186 | 10,906, 11,113 |
| misreadings | 400 | 8, 6 | 333, 332 | 4,179, 4,176 |

The stored runs found more than those did.

| finding | cause | cure |
| --- | --- | --- |
| Buses that die for 5 ms in each 11 restarted the group in 30 of 30 seeds, for 3. | The wait for a resting sender began again after each outage, so no computer ever assented. | Only an outage as long as a stall starts it: 4 of 30. |
| Beside a babbler, buses that die every 1.6 ms restarted the group 15 times in 30 seeds, for 2. | Each outage in a round began a dispute, whose assents and fillers took a sixth of the time that was left. | A computer that was only cut off waits for the next round, and asks for no assents: 23 times in 90 seeds, for 12. |
| A node whose frames all fail made attitude late with three computers, and a lone stock computer never delivered. | Each error prolonged the wait for an objection, without limit. | Only k errors in a row do. |
| `six-nodes` lost its proof: 2.61 ms, for 1.72. | Each loss was charged twice, and with a frame that the gates do not let in. | A loss that falls in the wait costs no more than one before it. |
| Some readers waited a whole round after a babbler's objection. | They judged a gap by timestamps that differ by 2 µs, and the computers did not assent. | A computer assents whenever another node may have judged otherwise. |
| Two plans' groups took turns on one stored seed. | [An old bug](bugs/membership/two-plans-take-turns-on-stock-adapters.md), on one seed in seven. | None of 150 |
| The invariant about repeats was broken. | Its own hash let the identifier cancel the first byte. | A proper hash |

These stored runs now fail by chance. The counts are failures on seeds 1 to 30, before and after.

| run | seeds | what it loses |
| --- | --- | --- |
| Both `slow-start` runs | 19, 19 | Data, past a stated limit. An old disk is cut at a drawn byte, and now lacks more than 27 ms can refill. |
| `flickering-links` | 13, 12 | One restart in about 250 has no excuse. |
| `stalled-leaders` | 0, 1 | Likewise |
| `swaps-last-holder-flaps` | 0, 2 | A rejoin takes 202 ms. |
| `stale-commit-spoils-a-hold-back` | 0, 1 | A removal takes 24 ms. |
| The campaign's seed 124, on 40 seeds | 13, 15 | A rejoin after a restart of the group takes 337 ms at 125 kbit/s. |

**One cost is real.** On `loop-rates`, urgent messages wait to share a round, and keep no time for a dispute. With a guarded babbler that repeats objections for 1.5 s, 5 of 20 runs have a late or flagged message, for 1.
To heed every objection gave 11 of 20. To vouch 0.55 ms sooner after an objection gave 27 of 60, since the further rounds drew further disputes.
To finish a set of assents before any round gave 8 of 60, for 12, but one message then took 3.2 ms, so that is left out. The assents also take so much of the bus that a bulk message can be late.

**So is one with slow software.** With `reaction_us = 50` on `six-nodes`, 6 of 8 runs of 230 exclusions had a late or flagged message, for none. Two rounds' proofs came one after the other. Letting the first proof serve both gives 4 of 8.

## Stricter probes

The probes now aim ten kinds of fault at the round and at the objection too, and a sender's fault excuses nothing once its veto has reached the reader.

| finding | cure |
| --- | --- |
| A sender with two failed frames sent no complete veto. | It sends one without them, whose seal says so. That binds a reader with no more frames than it counts. |
| One flip left an objection unacknowledged, and its senders took it back. | Only computers give way, and only at the second failure. |
| One lost objection gave two errors, which used up the k that prolong the wait. | Errors within 20 bits count once. |
| A sender missed one vouch, and so never knew that it was outvoted. | On stock adapters, a filler from the other log tells it. Elsewhere the extra vetoes made 8 of those 8 runs late, so the case stays. |

Of 52,700 fresh cases from seed 40000, on all seven kinds of hardware, 1,744 got wrong bytes delivered with the sender silenced, 433 with the objection missed, and 488 with it jammed. The first study closes those only by the sender's assent.
**Another 18 were delivered, which is a miss.** The commonest is a majority that is split from the sender's side, and has missed so many frames that the veto proves nothing.

An outage that drives a stock sender bus-off is a silenced sender: readers hear what they would if it had sent those bytes and then failed. So only its assent closes that.

## The adversary

`adversary --faults all --one-bus-out --climbs 64 --steps 1500`. With seed 8811 the median was 1.81 ms, and five climbs passed 2 ms: 2.01, 2.05, 2.17, 3.94 and 18.6.
In the last, one unacknowledged attempt made a computer believe a single differing vouch, although two others had matched its log. It stood, which forced a carry. It now ignores that vouch if its log has a majority, and that input takes 1.3 ms.
After that, with the fresh seed 9922, the median was 1.80 ms, and six climbs passed 2 ms: 2.02, 2.04, 2.07, 2.08, 2.24 and 2.37. The goal was four, and 2.3 ms. The slowest has two vetoing nodes, a second veto and two lost frames.
In the whole bound, with seed 9933, the median was 2.18 ms. Of the 64, 45 passed 2 ms and one passed 5 ms, at 5.99. Those were not traced.

## Left

- The probes' 18 cases, three more among the default seeds, and a burst in the objection: see [read-backs](read-backs.md).
- A vehicle at 2.4% load has no proof of a 10 ms deadline in the whole bound. Of its 26.9 ms, a carry takes 12.5 and the wait for vetoes 4.3. Under `crashes` it takes 4.3 ms.
- What still makes attitude late is in [attitude-tails](attitude-tails.md).
