# A flatsat's node that is started twice

## The problem

A second start was refused only within one folder. With a second `tracker` on the same cable, each took the other's frames for its own, and a computer lost its membership 19 times in 0.8 s. No node said why.

## The options

| option | why, or why not |
| --- | --- |
| A lock on the interface's name | It cannot see a spare board on another machine. |
| Listen for one's own identifiers before the first frame | An adapter may still hold a frame of the node's earlier life, which would refuse a sound restart. A node that is out of the view may be silent, and two that start together hear nothing. |
| Tell lives apart in the core's membership | Only that would cover firmware. It was not built: see below. |
| **Ask, and let the elder answer** | In use, in `flatsat/identity.hpp`. It needs no change to the core. |

Only an answer that names the asker's nonce stops a node, so nothing that an earlier life left behind can. It costs two frames at each start, and a wait of `removal_ms` before the node's life begins.
With it, the computers never lost their membership in the same trial.

We first meant the elder to be the one that had started first. Then a board that returns from a pause would put out the spare that had taken its place. So a node's age counts from the end of the last silence that it noticed.
That still failed half the time, since the board that woke read the spare's first question, from when both were new. An answer now counts only for the age that its asker still states.
Each compares its present age with the other's of a moment ago, so both can find themselves the elder. The greater nonce then stays.

No bus with arbitration has tried this. Two questions with one identifier and different bytes collide there if they start in the same bit, until one sender is error-passive.

## What the core would need

Firmware does not ask, and two that meet after a pause can restart the group before one has gone. To close both, a node would have to treat a frame with its own identifier that it did not send as a sign of a twin.
A member would then stay silent about it and not lose its log, while a joiner that hears one after its own start would stop asking to join and tell its application, as it does for a wrong plan.
The log's rule that a sender knows all its own frames must still hold, so the member would have to step down if such a frame entered the log. That is a change to membership, and needs its own sweeps.
