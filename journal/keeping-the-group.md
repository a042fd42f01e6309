# Why the group restarted without need

**Problem.** At aac9fcb, 8 of 20,000 campaign runs and 7 of 6,000 relentless ones restarted the group with no excuse. Each had three to six
faults, so they looked like fifteen accidents. We shrank them all and read the frames.

Nearly all had one shape. A computer that the promises count as correct lost frames, and then vouched for its fork. Another had just failed, and
might have vouched for either side. No carry is safe then, whatever the rules. So the cures are in why a correct computer lost frames.

## The kinds

| kind | cause | rule | input in `tests/corpus` |
| --- | --- | --- | --- |
| The gates keep a segment that cannot go on. | A paused, babbling or restarted computer still answered the roll call. | It answers only while its software runs and has had a vote. | `paused-computer-in-the-roll-call`, `restarted-computer-in-the-roll-call` |
| Deaf after both buses were dead. | A sender that cannot read its own flag is bus-off in 32 bits, and then needs 128 frames. | The gates loop its bits back. | `deaf-after-both-buses-were-dead` |
| Deaf after its own fault. | Others' frames ended each rest, so a faulty sender reached bus-off in 3 ms. | It rests through them too. | `faulty-sender-deaf-after-its-repair` |
| A babbler vouches for its fork. | It does not see what it babbled. It was shy only from its next frame on. | It is shy from when it resumes. | `babbler-vouches-for-its-own-fork` |
| All give up in the instant that the computers stand. | Timeouts run only while a majority is heard, so both fired on one frame. | Giving up is always 1.5 ms after doubting. | the `Misread` test |
| A joiner starves. | Its snapshot ranked below data that filled the bus, and a second server then shared what was left. | Joiners rank higher on a full bus, and a stale server stops. | none: such vehicles miss deadlines too |
| Outcomes never come. | 57 nodes' asks outranked the replies: 11,928 asks, and no reply. | Replies outrank asks. | see [refill](refill.md) |

## Each step

Failed runs, with the needless restarts in brackets. A change of timing moves about five either way.

| after | 6,000 from seed 41000000 | 3,000 relentless from 42000000 |
| --- | --- | --- |
| aac9fcb | 124 (2) | |
| roll call, loop-back, shyness and standing at a differing vouch, together | 122 (4) | 128 (1) |
| a computer that stands waits out the stall | 122 (4) | 132 (1) |
| a faulty sender rests | 136 (4) | 143 (2) |
| one error and then silence is no longer a jam | 120 (4) | 123 (2) |
| 5.5 ms of patience after a jam, from 12 | 116 (3) | 116 (3) |
| a full queue refuses its oldest message, from 114 and 119 | 106 (2) | 107 (3) |
| joiners rank higher on a full bus | 110 (1) | 103 (3) |
| replies above asks | 106 (1) | 104 (3) |
| *not kept:* rinses above snapshots | 109 (0) | 117 (2) |
| *not kept:* two parts of a snapshot at a time | 105 (2) | 110 (2) |

The last cures seven late rejoins, and costs nine missed deadlines.

## Three brief cuts

Each of three computers is cut off once, for under 2.5 ms, which excuses nothing. Needless restarts in 1,000 seeds of `brief_cuts` in `test_moving_cuts.py`:

| after | restarts |
| --- | --- |
| the rules above | 33 |
| a vouch is not in vain until the carry's heirs have had time | 33 |
| a carrier that was cut off waits 1 ms | 35 |
| a print names its frame's stream, in place of comparing the logs' lengths | 29 |
| the sender is questioned only if both logs have its stream at the fork | 24 |
| a beat more of patience | 23 |
| a carrier that was cut off takes a new frame first, and names only heirs that it has heard since | 10 |
| *not kept:* a vouch is in vain from when it was sent | 15, and 50 missed deadlines |

Later changes of timing gave 10 to 12. In those that we read, the third cut falls within 5 ms of a carry, while the first computer is not yet back. It has
not told in the new term, so it counts for both forks. Clearing it needs a new rule in the model. Two runs left a position that no member delivered.

Skipping the question when a second computer has read the frame alike delivered wrong bytes in the `Corruption` tests, where two of five misread it. That now only decides who searches first.

## Standstills that never ended

`stalled-leaders` had nine known failures of "rejoin-time", which we had taken for slow rejoins. The group had been dead since the first second. An era with no
view has no beats, so nothing woke the next source of the time, nobody could join, and no timeout ran in the silence. Now the source has a timer, and a voter
speaks after 17 ms even with nothing to confirm. A leaver that never beat for a first view, and a sender that rested for ever, were of the same kind.
A listed failure should say for how long.

Three more came from reading shrunk runs:

- A vote outside the view lapsed after ten beats, even as one of a bare majority. It now lasts while the members need it.
- A computer that stood and then died was asked about its fork for ever, or for 190 ms if the others' probes kept each other waiting.
- An anchor that came soon after another got no readings of the clock, so its joiners waited 220 ms on a slow bus.

The independent check found surveys of an ended era starving the refill that they waited for, at 125 kbit/s, so that every message was refused for good. They now back off.
Streams are still refused for up to 4 s there.

## Wrong guesses

- **That resting a faulty sender could do no harm.** Its rare attempts looked like a stuck bus, which holds every timeout, so late removals rose
  from 23 to 36. That test had only served controllers that were bus-off, and went.
- **That any computer without a vote should keep out of the roll call.** The losers of two cuts then dropped out, the gates no longer saw that the
  buses were crosswise, and they chose again and again: 70 restarts in 16 runs of `two-cable-cuts`. Before the rule there were 7, and with it limited to a fresh start none.
- **That standing sooner is free.** It also gave up sooner, before a silent computer was back.

## Not tried, and why

- **Waiting longer before a restart.** Two vouched forks beside a computer that has forgotten never resolve, and the removal time runs meanwhile.
- **Showing a babbler its own frames.** A real controller would, but it makes the fault gentler than it was.
- **An early beat for a joiner on a slow bus.** It would save up to 20 ms at 125 kbit/s, in about 5 runs of 6,000, and the proof would have to count it.

## What fails most

Half of the failed runs miss deadlines on a bus that is nearly full, and 27 of those 50 vehicles do so with no fault at all. They have 65% load with
seven to nine computers and urgent streams that share no tick, whose vouches take 25 to 42% of the bus. Or they have 45 to 62 nodes, whose life-signs take
up to 20%, or hundreds of streams in the long form. `analyze` proves none of them.
