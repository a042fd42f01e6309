# babbler-claims-a-cable

**Found by** a tester (a model that wrote none of the code).

**How it showed.** One computer had lost link b and babbled. Another could not send on a. Every node was excluded, although bus b joined all correct nodes.

**Cause.** The babbler's gates saw each frame on a alone, and so named b after every error. Both cables were then named, the surer nodes fell silent, and b was shut. In roll calls they also said that they needed a and preferred it.

**Fix.** The watchdog tells the gates that the software has stalled, and they then claim no cable. A node that has failed must not choose the cable for those that have not. Three tries were needed:

| the stalled node's gates | result |
| --- | --- |
| need no cable, and name none if their own bits do not echo | No change. A cut link still echoes its own node. |
| name none if one cable has lacked the frame | The group ran for 14 ms more, until they told the others that they had shut b. |
| nor tell of, or prefer, what they have shut | Cured. |

They still name a cable that carries wrong bits, or a bad stub at a hung node would jam the channel. They still need one while the cables are crosswise, so that the choice stands.

**Left.** If the node with the cut link is healthy, the gates keep its cable even when the majority needs the computer that cannot send there. That was 4 of 34 failures in 4,000 classic runs. The cure is for a computer to answer no roll call on a cable that spoils its own frames.

**Test.** `babbler-claims-a-cable` in `tests/cured_bugs`. Of 40 seeds and instants, 40 failed before and none does now.
