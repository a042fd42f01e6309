# Knowing that a message is late

**Problem.** The prototype needed no clock. A receiver counted from the last lull on the bus, and the sender replaced any frame for which that
had stopped being true. A babbler replaces nothing. It repeated a frame that a burst had destroyed, which arrived after 3.6 ms without the flag.
The same held for slower classes, whose frames claimed "I end at least this long before my deadline".

Any claim that is relative to when the frame is sent has this fault. The claim must be as true of a repeat as of the original.

## Options

| option | cost | verdict |
| --- | --- | --- |
| A stamp in every frame. | 12.6% of the bus. For urgent data alone, 2.5%, and 0.12 ms on the proved time. | Sound, and too dear. |
| Keep the lulls, and distrust a sender once it has sent a void frame. | None. | The babbler's first frame may be the stale one. |
| Keep the lulls, and distrust all frames after an error. | None. | Two errors in 10 ms are inside the bound, where no flag may be false. And nobody sees a cut-off node's attempts. |
| The number of the last beat, in two or three bits. | Four to eight times the identifiers. | A beat is longer than the deadline. |
| "One period after my last frame arrived, less a constant." | No bits and no clock. | Arrivals vary by half the deadline. A busy bus forces long forms, just when they hurt, and a joiner has seen no last frame. |
| **A claim in vehicle time. The long form stamps it, and the short form means "one period after the last claim".** | A long form for a stream's first message, and for one that is off its schedule. | Chosen. |

Releases follow vehicle time, so a periodic stream's claims never go stale, provided that its period is a whole number of steps. The step is
therefore a divisor of the period, near a 64th of the deadline. A submit that jitter makes earlier than its claim takes the long form and moves the claim
down, which happens a few times and then never again. A sporadic stream's short form has up to twelve gaps to choose from, and may be an eighth of its deadline stale.

A claim is fixed when its message is first offered. That deleted the lulls, the renewals and the wakes for them.

## What it costs

- A receiver overestimates an age by up to a step, the stream's jitter and twice the clocks' error: 145 µs for Kestrel-9's attitude. The analysis adds that to what it holds against the deadline.
- `late` now rests on the clock's bound, so a node waits for that before it joins. Without one, at either end, a message is flagged.
- Every stream's first message is 21 bits longer. Fifty control streams on one tick, which just fitted 10 ms, miss it once at the start.
- A stamp comes round after 8 to 32 deadlines. A healthy sender takes it off a frame that has waited half as long. A babbler does not, but it must then stay in the view all that
  time on repeated life-signs, and land within one deadline of the wrap.

**Wrong guess.** The first plan stamped a claim early by the stream's jitter, so that it could never be false. That doubles the margin. Letting it ratchet down costs a few long frames.
