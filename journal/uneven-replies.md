# Uneven replies

The porting page asked for replies within `reaction_us`, and the simulator made each take exactly that long. The core
subtracts the reaction time in several places to guess when a frame was loaded, so a quick reply was an untested case.

**The draw** follows from the seed, the node and the instant, as jitter does. A generator that advanced with each command
would do too, but then one extra abort would shift every later reply, and shrinking a failure would be harder.
All commands of one step share a draw, and a reply never overtakes an earlier one, since a load that passed its own abort
is nothing that a driver does. A load over an attempt on the wire still takes the whole reaction time.

**A wrong guess.** Lazy waking seemed to need only a shorter wait before a batch. Every run then woke nodes late: a frame
that goes sooner than a whole reaction after its load looks like an older copy, so the stack aborts that mailbox, which its
`Interest` does not announce. The abort is harmless. With a spread, a node is now woken for each frame that it sends.

**The cost**, with 5 to 20 µs, is load and not time. With one bus dead, Kestrel-9's other bus goes from 96.9% to 98.6%,
and the worst attitude delivery falls from 1.52 to 1.37 ms. Campaigns fail as often: 52 against 54 of 1,000 seeds on
Kestrel-9, and 63 against 63 of 2,000 on `six-nodes`. The default stays 0, which the published figures assume.
