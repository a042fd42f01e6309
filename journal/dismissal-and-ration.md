# Dismissals, and a ration during a rinse

Both come from a study of Kestrel-9's headroom, whose other patches are in `experiments/`.

## Why control and telemetry were unproved

The study set snapshots, joins and the refill to zero in the analysis, and nothing changed. The cause was the removal: a beat makes the view, a second round of
0.27 ms confirms it, and a node can fail at every beat. A dismissal is one two-byte frame before the beat, so that the beat's own round confirms the view.

| bounds under `crashes`, k = 2 and f = 2, in ms | control (10) | telemetry (50) | bulk (200) |
| --- | --- | --- | --- |
| before | 11.42 | 67.95 | none |
| no snapshots, joins or refill | 11.42 | 67.95 | none |
| dismissals | 9.87 | 48.38 | none |

By itself it left the campaign at 51 failures in 3,000 seeds from 610000000, with 5 cured and 5 new, the ration included.

The study's losers: two computers' dismissals do not always merge, which put telemetry at 53 ms; a dismissal at a fixed time can go needlessly, which cost bulk its
proof without crashes; merged or shorter vouches cannot be counted or trusted.

We changed three things on review.

- It has a class of its own, and not two more methods of `Computer`.
- Only computers that can be the first regular wake to look for the overdue: f of them, where all five did, for 17% more wakes.
- It needs f of 2 or more. With f = 1 removals are seven beats apart, and it cost a cell of the table in docs/proving.md (18 streams to 17). With f = 2 that cell rose from 12.

A tester (a model) then saw a dismissal remove three correct nodes. Made-up beats had called them twice within 5 ms, and their guardians still held the second life-sign. No dismissal now follows a made-up beat for a cycle of slots.

## Why attitude waited 13 ms

A member that has babbled must rinse, since old frames are recent again. It held all its data meanwhile, and a rinse has a low rank.

| a stream may send, until its node has rinsed | `attitude-behind-a-rinse` | `ex-babbler-dead-bus` |
| --- | --- | --- |
| nothing | 12.98 ms | 23.9 ms |
| 3 frames (the study's patch, by its own measurement) | 1.32 ms | 3.15 ms |
| 5 frames | 1.42 ms | 1.10 ms |

Five is all that there is to spare: 40 counts, less 32 recent frames, less 3 on offer. Frames are counted from the last offer before the stall, and not from
when the babble is noticed, since up to three may go in between. The model `rations` finds no breach at those sizes, scaled down, and finds one if the ration is
dropped or a second babble renews it. A stream at 400 Hz is still held if its rinse takes over 12.5 ms.
