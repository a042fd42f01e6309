# The shape of the default protocol

**Problem.** Kestrel-9 leaves 58 spare bits a message on one bus, the published protocols need at least 67, and
safety may not rest on timeouts. Something must order about 15 messages every 2.5 ms in about 550 bits,
life-signs included.

The choices below were made on paper before any code, and the figures after "measured" come from the first
running version. Those that were later built both ways are in
[protocol-alternatives.md](protocol-alternatives.md).

## One round at a time

| option | for | against |
| --- | --- | --- |
| A pipelined log, as in Viewstamped Replication or Raft | Slow messages can be proposed without waiting for votes. | A new leader may have to replace a suffix of several rounds. Relayed frames have no provenance, so a node would have to stage a whole chain before swapping it in. |
| **One Paxos instance at a time** | A computer's whole state is a promise and at most one vote. Catch-up is "send me round r". | Every round needs its echoes, and an urgent message can find a slow round in flight (about 260 µs). |
| No leader: every computer proposes, and equal proposals count as votes | A dead computer costs nothing. | With 3 of 5 as the quorum, two different proposals and two crashes cannot be told apart. Seven voters and five frames a round would fix that, for 4% more of the bus. |

Three frames a round is the least that safety allows: with two crashes, three different computers must provably
hold the value, and a merged frame proves only one sender. Counting the receiver itself as a holder would save one
frame, but then an election needs answers from 46 nodes.

I tried to merge an election with the first accept, by letting followers promise and vote in one frame. With the
old leader and one follower dead, a tentative vote and a real one are indistinguishable, so that was dropped.

## Naming a batch

A byte a message costs 4.8% of the bus plus 3.5% for the frames around it. Naming by bus order ("the next n that
you saw") would need only a count, but one inconsistent omission then costs a second exchange before repair can
even start, and nodes on different buses see different orders. The declared rates predict a Kestrel-9 batch to
within about 40 bits, so an arithmetic code names it explicitly in one frame. The code needs no renormalisation,
because a frame is only 64 bits. Measured: accepts and parts together take 4.6% of the bus, echoes 3.9%,
life-signs 8.2% and disk announcements 1.1%.

My first idea was a gap code with a table of cumulative rates. It needs a 96-bit division or a binary search for
each symbol; one yes-or-no question a symbol, skipping empty blocks of 16, needs one multiplication.

## Disks hold only what is committed

The usual design logs votes, and recovery must then decide which tail to keep. An old disk that cannot know it is
old makes that decision unsafe. Logging only committed entries means that disks never disagree, the log is their
union, and a cold start has nothing to decide except a new era number. The price: a restarted computer has
forgotten its votes and must sit out a quarantine, and when a majority forgets, survivors report `excluded` and
their open messages end `unknown`.

At first a group that had lost both buses for a long time revived its old era. Every node had excluded itself, so
the log gained up to 96 views that nobody delivered, and messages were ordered that no member saw. Starting a new
era after 50 ms of silence removed that, and also the disruptive high ballot that an isolated computer brought
back.

## Flagging late deliveries

A receiver cannot see the submit time.

| option | why not |
| --- | --- |
| Split the deadline: the sender promises to start within A, and the receiver flags after D − A | Within the bound an attitude frame can queue for 750 µs and its round can take 1,500. No split of 2 ms fits. |
| Date a frame by the last lower-priority frame, or by an idle bus | A receiver that was briefly deaf sees an idle bus where there were retries, and would miss a flag. |
| **An age stamp in the identifier, which the sender renews while it waits** | Chosen. It is pessimistic by up to one step, 180 µs, so a delivery between 1.82 and 2 ms can be flagged although it was on time. |

The first run sent every attitude frame two or three times and filled the bus to 97%: renewing a stamp while the
old frame was on the wire queued a second copy. Real drivers reload only if the abort succeeded, so the
controller interface gained `amend`. The load fell to 82.5%.

## Small counters

Snapshots carry sequence numbers only modulo twice the window, 230 bits for Kestrel-9, so a joiner needs nine
frames. It keeps the latest raw frame of every slot while it waits, and therefore rarely needs repair. Replaying
a ring of raw frames would have cost 4 kB a node and about 6 ms of bus for the messages that were sent before the
snapshot and ordered after it.
