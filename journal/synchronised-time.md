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
