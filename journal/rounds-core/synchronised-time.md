# Synchronised time

**Problem.** Stamps and the late flag need a shared clock with a proved error, for under 0.4% of a bus. That is one
83-bit frame every 21 ms, in which two crystals drift 4.3 µs apart.

## Options

The first four were ruled out on paper, and not built.

| option | why not |
| --- | --- |
| Each frame tells when the last one ended | 8 bytes every 31 ms, and a sample is 31 to 62 ms old. |
| A marker and a follow-up, always | 42 to 50 ms apart. A change of source then needs a bound of 44 to 48 µs. |
| All computers take turns, and a node needs a majority | No assumption about sources, but a bound of 60 µs or more. |
| Extra frames when a snapshot is sent, and no requests | Two omissions a window can take every reading from one node for ever. |
| **Readings about commits, and markers on request** | Commits are free, frequent, and prove that the source still leads. |

Worst difference in µs over 200 seeds of the fake wire, with crystals at 80 to 100 ppm either way:

| filter | settled | sources crash and rejoin | one bus |
| --- | --- | --- | --- |
| none | 7.9 | 7.8 | 7.4 |
| least squares over 12 samples | 3.8 | 10.6 | 6.4 |
| **and it starts again with each source** | 3.8 | 8.4 | 6.4 |
| and a softer first estimate of the rate | 3.8 | 8.0 | 6.4 |

The goal of 3 µs is met in a typical settled run (mean of the worst, 2.7), and not in the worst. Timestamps alone spread
by 2 µs, and the proof lets the filter add only 4.25.

## Wrong guesses

- **Time 0 is when a node follows the first view.** With three computers the followers know it 375 µs before the leader.
  46 of 1,000 campaign runs broke the bound. It is now that view's commit.
- **Two samples that agree are enough.** Two computers sent markers with the same payload, back to back on both buses. A
  node paired the readings with the wrong one twice, and was 120 µs out, in 1 of 1,000 runs. Markers now name their sender.
- **An answer can stand in for the regular reading.** Nodes that missed the markers went stale, and 10.6 µs apart.

## Hardware

Timestamps are modelled as early and timers as late, each by up to the jitter. An error on both sides cannot be honoured for
an event's own timestamp, which may not be later than the call that reports it. Each error is a hash of the seed and the
instant, so it does not depend on when the simulator wakes the node. An application's timer is woken half a reaction time
early, so that a correction that a sleeping node takes can bring it forward.

## A bound that was not one

**Problem.** Clocks that claimed 30 µs were 70 µs apart while leaders stalled and links flickered. Any leader with a sound
clock became the source and called its own time fresh. Two groups that missed each other's readings and took turns to lead
each stayed sound, and drifted apart for ever. Even without loss, every change added a reading's error that nobody counted.
The proof covered one change. On the fake wire, two such halves break the bound in 133 of 200 seeds.

| option | why not |
| --- | --- |
| Take over only with the predecessor's time | A successor cannot tell a predecessor that sent nothing from one that it missed. Two crashes in a row would stop all clocks for 50 ms. |
| Wait for every computer to acknowledge the new source | The dead one is in the view for up to 20 ms, which uses up the lease. |
| Poll a majority, and take the freshest time | Two lines of descent can each be the freshest in alternate majorities. |
| **Bid, then claim in a round** | The order already agrees on things. The claim is the lead moved right round, which needs no new frame. |

It costs k+1 markers and readings and one early round, about 0.9 ms of bus, at most once in 21 ms and only after a change of
leader. With stalled leaders and flickering links, over 12 seeds, the worst difference fell from 24 to 12 µs. Of 800 campaign
runs 44 failed, against 47 before.

Wrong guesses:

- **The successor must be sound when it claims.** It need only have been sound when the old source last led. With the stricter
  rule, a successor that had the time at second hand lapsed in 6 of 200 seeds.
- **The claim can ride in the next round.** That is up to 4 ms later, and nodes that restarted meanwhile went unanswered.
- **A commit shows that the source still leads.** It may be a late repeat. Only the time at which it composed the round is safe.
- **A longer filter reaches 3 µs.** With 32 samples in place of 12 the worst is still 3.8 µs. Crystals at opposite ends of
  their tolerance use all the room that the proof gives the filter.

## A marker that confirmed itself

**Problem.** In one campaign run of 100,000 (seed 2004573), a restarted computer's clock was 119.6 µs off and claimed 30. That
is the length of one marker. The trace showed the source sending one marker twice in a row, on both buses, with no error. The
reading fitted both copies. A newcomer wants two samples that agree, and took the second copy on one bus as confirmation of the
second copy on the other.

**Wrong guess.** We had argued that a copy at another time cannot fit in with the next sample. That holds for the next marker,
but not for the same marker on the other bus, where whatever doubled it does so too.

| option | cost |
| --- | --- |
| Confirm only by a marker with another count | Every newcomer waits for the second marker, about 0.7 ms in that trace. Not built. |
| **Remember only the first copy of a marker** | Four comparisons a marker. The source already reads its clock at the first. |

A node that misses the first copy on both buses, while the source sees no error, could still be misled. We did not trace why
the controller sent it twice; a more urgent frame of the source's followed directly.

The `late` flag had a small error of the same family. It compared vehicle time with a deadline in true time, and a slow crystal
hid 11 µs of lateness in a 500 ms deadline (seed 1026786). Each class now takes off what a crystal can lose in its deadline.

## Long absences

**Problem.** A node with a fast crystal came back from ten minutes away (at 1,000 ppm) about a second ahead. Its clock stood
still for that second, and it flagged everything late. The end of the hold was timed on its own crystal, so it then claimed
297 µs while 1,037 µs out.

| option | |
| --- | --- |
| End the hold by the source's time. | Makes the bound true, but the application's timers still stop. Kept as the backstop. |
| Step back. | Applications are promised a time that never does. |
| Slew. | No bound can be given until the slew ends, which takes longer than the hold. |
| **A lapsed clock runs at the slowest rate that the source can have.** | Every correction is forwards. A successor whose own clock has lapsed starts from the fastest, or it would hold everyone else's. |

**Wrong guess.** Every lapsed successor leapt at first. But one that has missed nothing may already have bid, and two nodes that took
the bid were 79 µs out (seed 7201894).

Of twelve absences of 30 s (pause, cut and crash; of listeners, the source or the quorum), six failed before and none does now.
A battery clock that was last set from a lapsed time has lost the top of its range. A founder with one can still hold the others'
clocks, which give no bound meanwhile.

## A source that never had the era's time

A computer that restarts while every clock has lapsed can become the source with only its battery. That holds vehicle time, so the
era's clock goes back by what it read at the first view: 8 ms on Kestrel-9. Senders held their clocks still and dated old messages by them,
and the source delivered one of 184 ms without `late`. We had suspected the checker. A node now moves its dates back with its clock,
and dates by what the source has reached. That cured 3 of 900 aimed runs (`source-with-only-its-battery` is one).

Still open: until a sender has two Readings from the new source it dates by the old clock. Closing that needs the era's time, or its
origin, in the snapshot. No run has shown it.
