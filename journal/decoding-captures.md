# Decoding a capture

`kestrel decode` feeds a candump log to a node that only listens. It delivers nothing that the vouches do not confirm, so a mistake
before that node costs a gap and never a wrong message. Three such mistakes were found.

| symptom | cause | change |
| --- | --- | --- |
| A power cycle was called a gap. | The listener gave up its log when nothing was confirmed for a while, as a member must. | It gives up only once a majority has vouched for another log. |
| With one interface 0.4 ms late, a third of a run was lost. | That interface showed a rejected frame and its repeat. The repeat went to the end of the merged list, and no later frame found its copy. Repeats are mostly void, so the gap came 15 ms later, and I first looked there. | Each interface drops its own failed attempts. The two are then merged by time, less the skew of the last frame that both showed. |
| A gap after both buses died. | The record had no line for a frame whose cables fell silent after its ACK slot, although the nodes kept it. | It has one now. |

Putting an unmatched frame just after its own interface's last one needs no skew, but is wrong whenever an interface has lost a frame.

## Measured

On `six-nodes`, 1,500 runs of 0.4 s each had one to three random faults of eleven kinds. Each export was decoded and compared with `kestrel history`.
None differed at any position, and none lacked a position without saying so. Of the 1,218 without a split, 5 had a gap. Of the 282 with one, 85 did:
an export has the frames of both segments under one interface, which no bench would. That was before the third change.

In a sweep of a blackout over the last 14 bits of a frame and the 5 after it, a gap remains at one instant, when both buses stick dominant just after the frame.

## Length codes

The core uses length codes 9 to 15, and remote frames with a length. python-can 4.1 and 4.6 fail on candump's suffix for the first, and sigrok 0.7.2
misreads both. The codes carry part of a frame's count and claim, so the default export keeps them, and `candump8` is for python-can.
