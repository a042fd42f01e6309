# The cost of a node

**Problem.** Kestrel-9 with `mission.toml` was to run 1.4 times as fast as 003adcf in one process. At b4fcf25 it took 1.58 times
the processor time, and 17.6 billion instructions. On a Cortex-M4 a sensor was to reply to an urgent event in 3,300
instructions, and a leader to go from urgent data to its accept in 22,000. No history was to change.

**Result: the simulator's aim and the leader's are missed.**

| | b4fcf25 | 3b0dc56 | aim |
| --- | --- | --- | --- |
| 10⁶ instructions, for the mission in 2 s with its faults as much closer. 003adcf takes 2,460. | about 3,800 | 2,410; 2,230 trained | 1,760 |
| sensor: urgent data, to its reply | 3,660 (the whole step) | 3,205, in 4 replies | 3,300 |
| leader: urgent data to its accept, if that is not fragile | 38,600 | 26,800 | 22,000 |
| the same if it is, as one in seventy is | 77,600 | 35,600 | 22,000 |
| the same with a frail controller, or while it tries a dead bus | 124,600 | 84,700 | 22,000 |
| 2,000 streams, seconds of `run`; a65fdfd takes 1.6 | 7.6 | 1.2 | 3.2 |
| `analyze`; 15 | 11.7 | 4.7 | 30 |
| `campaign` of four seeds; 2.0 | | 4.0, and 27 with the shrinking of seed 1, which fails | 4.0 |

Wall seconds for the whole mission on one core of an otherwise idle machine, in seven alternating runs, all shown:

| 003adcf | 3b0dc56, trained | speed, by the medians |
| --- | --- | --- |
| 2.16, 2.25, 2.15, 2.45, 2.65, 2.29, 2.22 | 2.65, 2.74, 2.28, 2.73, 2.61, 2.22, 2.39 | 0.86 |

So it has a tenth fewer instructions, and is still the slower. By `cachegrind`, a draft of it missed a 1 MiB cache a fifth more
often, and mispredicted a third more branches. `Wire::load` has 3% of the time with 1% of the instructions, and was not touched.

No sensor had a frame to withdraw at an accept in the measured runs. It now does that before it reads the batch. Its whole
step still takes up to 7,200, and it reloads only 8,900 after a commit.

Histories, frames and disks were the same before and after on 14 pairs of vehicle and scenario. So were `compare_waking`'s
fingerprints across the core's changes, on 3,000 seeds and 600 relentless ones.

## Where the instructions go

The short mission hands 1.5 million events to 48 stacks, and they follow 39,000 rounds between them.

| instructions | b4fcf25 | 3b0dc56 | floor, by counting loads and stores |
| --- | --- | --- | --- |
| The host, for each event: clock, jitter, timers | 135 | 116 | 60 |
| A listener, for another's life-sign | about 600 | 145 | 50 |
| For a slow message, on average over both copies | 740 | 290 | 130 |
| To follow a round of 14 messages | 6,500 | 4,400 | 1,500 |

Listeners now take about 950 million, computers 650, and the bus, record and checker 450. The profile is flat: only the host's
loop and `look_on_message` have more than 4%. So by instructions alone, 1.4 times needs listeners at half their cost, which is near that floor. That
takes a frame decoded once by the bus, the host's loop inlined into the stack, and a batch shared among nodes. None is the
firmware's code, and none was built.

## What each change gains

In 10⁶ instructions of the short mission, estimated from the profiles of the functions that it touches. They were not each built alone.

| change | simulator | Cortex-M4 |
| --- | --- | --- |
| A thread remembers the frames that passed a search for escapes (`can/cleared.hpp`). Five computers had tested each vote, accept and commit for both buses, at every settling. | about 500; 8% of the time | not there |
| An active sender's search stops at the header, unless that shows a way to harm | 10 | 36,000 to 13,000 a search |
| `run`'s warning stops at the first missed deadline | 160; at 2,000 streams, 4.5 s to under 0.3 | |
| Each control frame's length is worked out once in an analysis | 1,080, which a newer bound had added | |
| A listener has its own loop in the host, and a line's stamp is kept | 50; 1.4% of the time | |
| Follow only if the learner is astir, offer only if `may_speak()`, count no bits of an empty set | about 270 | 300 to 2,000 a step |
| A calm listener *looks on*: it notes and keeps a frame, and does not settle | about 350 | a sensor's share of 168 MHz, 15% to 11.5% with the row above |
| The host shares decoded names among nodes | 60 | not there |
| One loop for a round's entries, and one for the urgent streams' next cells | 35 | |
| The frontier moves only when it can | 17 | |
| A computer tests a frame once for both buses | 10 | half of every search |
| An escort's salt is sought when it is offered, and a frame is made only if it has a chance | 2 | 6,000 at the leader |
| The leader hands its batch to its learner | 1 | 3,500 |
| A narrow coder for accepts; no tag is worked out for a vote that has not come | 2 | 1,000 each |

## Why the shorter search is the same search

An active sender destroys a frame that ends late, and two flips leave none to fake an early end. Lengths are multiples of four
bits apart, so two flips must shift the content by nothing in sum. Two that shift nothing each are within the CRC's distance,
and two within five bits are a burst. So a second flip past the header matters only if the first shifts the content and still
leaves a harmful header of the same length. A lost start of frame can drop leading ones too, so identifiers that begin with one,
and 29-bit ones, get the whole search. Both searches agreed on 60 million frames, of which 1.08 million were fragile and 2,382
could be misread.

## How the short cuts are checked

`Ports::thorough` makes a stack take none. `tests/campaign/short_cuts_test.cpp` makes each run both ways, and compares each
call's commands and timer. We dropped ten conditions of the short cuts in turn, and it caught four: doubts, a troubled line, a
strained one, and an asker that lacks something. Without any one of the other six, no skipped step acted in its runs. They are
a standing offer, a listener with something to say, the end of the plan's lease, a testimony, a standstill's free ask, and a hog.

## What lost

| guess | measured |
| --- | --- |
| The host's prefetch is needless, as on an idle machine | 1.4% more time on a busy one. It stays, as a pass of its own. |
| A heap of releases shortens a busy period's sums | Three times slower. 1,800 flows with distinct periods are released 54,000 times, and each time mispredicts. |
| `always_inline` on the listener's path | The compiler then ran out of budget for the smallest functions. `flatten` took 33 million off. |
| Returning the decoded frame in a `std::optional` | The compiler took that path for cold, and copied it with `rep movs`: 12% of the function's time. |
| `flatten` on a computer's `on_message` too | With link-time optimisation, a tenth of all instruction-cache misses. |
| Keeping the frames that passed on a sensor as well | 40 bytes, and the largest sensor had 20 to spare. |
| `-O2` for a computer | 26,800 to 25,000 at the leader, for 77 kB. |
| Time follows instructions | On a busy machine the core's changes took 23% off the instructions, and 12% off the time. |

The stricter search is flat too: no line has 9% of its 51,000 instructions. It is what keeps a frail node from any of the aims.
