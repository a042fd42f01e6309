# A critique of "the wire is the order"

*Written about the first prototype of the present core. "Today's core" is [the rounds core](rounds-core/README.md), and "the draft" the first plan for its successor.*

**Replace the core, but only once the three conditions below are met.** Vouching is sound, and pruning today's core gives no time bound.
But the prototype is less safe against replays than today's core, and restarts the whole group far more readily.

*Ran* marks a result. The rest is reasoning. Today's core passes each scenario that is named.

## The conditions

### 1. Replays must not become messages

A short identifier cannot tell an old frame from the next one. The mask then turns the old frame into **bytes that nobody submitted**, at every node.

- *Ran:* `stale-short-frame` does it with a burst and one unguarded babbler. A message that goes in the long form overwrites the filter's memory of the last short one.
- *Ran:* the simulator's babbler repeats only its lowest identifier, and the defences fit that habit. I let it repeat any of its last 31 data frames, with guardians on.
  The prototype broke Agreement in **47 of 300 runs, and today's core in 1** (`any-recent-frame`).
- *Ran:* a replay of a frame that a burst destroyed arrives after 3.6 ms with no `late` flag (`replay-without-late-flag`).

Rules: put that babbler in the simulator first. Each node then ignores a frame that equals any of the stream's last 32, and senders use the long form on a clash.
That memory is local: a node that lacks it merely diverges. Urgent data also needs a time stamp, whose 60 µs a tick may cost the 2 ms proof. Safety may not rest on guardians.

### 2. One bad bus must not exclude anybody

- *Ran:* with one broken stub on bus a, short dominant glitches on that same bus exclude a correct node in 5 of 100 runs. Bus b is perfect.
- *Ran:* with two computers down as well, three glitches of 26 µs **restart Kestrel-9 inside the declared bound** (`glitches-restart-the-group`).

I did not trace these. Probably the node that lacks bus a reaches another verdict than those that see the glitch.
Rule: a verdict may depend only on what the gates drive on both media. Search the gates exhaustively, with any waveform on one medium and any cut of it.
The claim of at most 2k+1 omissions needs the same search, since each selector counts its own blames.

### 3. A computer must not give up its vote on a timeout

A restart excludes every node.

| *ran*: runs that restart the group | prototype | today |
| --- | --- | --- |
| Kestrel-9, both buses dead for 9 to 30 ms | 24 of 36 | 0 |
| Kestrel-9, all computers stall for 9 to 14 ms | 15 of 15 | 0 |
| Three computers, two cut off in turn for under 3 ms | 17 of 30 | 0 |
| Three computers, one down and one cut off for under 1 ms | 25 of 30 | 0 |

The checker excuses most of these, so **campaign failure rates hide them**. Count restarts and exclusions separately.

Rule: silence may make a node report `excluded`. But a computer keeps its log and vote until its log is shown to differ, its queue overflows, or a majority is ready to found an era.
That should cure the first row, and the second if the queues are long enough. The last two rows are the design's real price.

Crosswise links must also settle. *Ran:* when two nodes of six lose opposite buses, 11 of 60 runs restart the group. The loser should only listen, without acknowledging or flagging.

## What held

*Ran:* `model.py` searches vouching, rejoining and founding with 3 and 5 computers, in 4.2 million states. Nodes never disagree.
Its logs have at most three frames, with two restarts, ideal hashes and no time. Taking out any of these rules gives a counterexample:

- The majority is of all computers, never of the view. A voter never takes a frame back.
- A vote needs a *vouched* JOIN, with a new nonce for **each replaced log**, not each boot.
- A founding names its backers' nonces. The prototype's names only the founder's, so an old disk and two replayed frames could vote twice.
- Blank disks make no quorum.
- A sender is at most one lap of its sequence number ahead of its *vouched* log.
- No hash collides. Every cut tests a wrong log against true vouches, and with three computers one collision is a majority.
  Sixteen bits failed that way before (`journal/rounds-core/new-core.md`). The prototype has 25; use 32.

*Ran:* the draft's verdict is off by one bit. In the hidden omission the sender's flag begins at position 2, so the frame is kept while the rejecter lacks it.
"Position 2 or earlier" agrees for up to three flips in a frame's last bits. The prototype uses another rule, and passed that attack.

*Ran:* 3,900 runs of mixed cuts, pauses, babblers, bursts, crashes and lost disks broke neither Agreement nor Durability, and showed no false `refuse`.
A burst of 50, a bad transceiver, noise, a surge or a failing disk, each alone, broke nothing.
A burst of 50 beside a cut bus loses a correct node in 1 of 100 runs, against 6 today.

A vote should also end with membership, or nobody may deliver a position (`journal/rounds-core/who-ends-a-round.md`).
And a new era should settle the outcomes that the disks hold.

If three flips and a CRC collision mislead a majority, wrong bytes are delivered, and the sender can no longer object. A misled minority is now harmless.

## What is given up

The promises now weaken five clauses: crosswise links, moving cuts, misread frames, one-bus babblers and refill speed.
The requirements demand none of them. They do demand surviving one bad bus, bursts of 50 and honest `late` flags, so those must not be reworded.

## The alternatives

**Prune today's core.** Its traps are known and tested, it needs no gates, and it passes the scenarios above.
*Ran:* I dropped the hearsay rule, and made a member with a gap leave. The adversary then made 64 climbs of 1,500 steps on Kestrel-9, with seed 11.

| attitude, whole bound | today, published | pruned |
| --- | --- | --- |
| median climb | 3.1 ms | 2.4 ms |
| climbs over 4 ms | 29% | 11% |
| worst | 40 ms | 60 ms |

62 of the 64 climbs still miss 2 ms, and the phantom messages that the hearsay rule stopped would return.

**Vouching on two stock controllers, with one active bus.** It needs no gates, and is closest to spacecraft practice: ECSS-E-ST-50-15C leaves CAN unchanged [1], and
SpaceCAN, which follows it, chooses one active bus by heartbeat [2]. It would be just as safe. But with no verdict, a last-bit error and a sender's crash exclude every node that differs from the computers.
That is the first failure that the requirements name. A change of bus would also miss 2 ms.

## Does it meet the requirements?

It is closer in structure. CANELy combines standard controllers with added FPGA logic, was proposed for spacecraft [3], and has redundant media [4].
Dropping a node whose state differs is how TTP/C keeps membership [5].

It is further in two ways, and **Halden should agree to both first**:

- "Dual-redundant buses" become one channel, with one controller and custom logic in all 48 nodes. A flaw in that logic reaches both cables.
- There is no eager diffusion. CANELy's authors cured the last-bit error with protocols [6]. I found no source for a monitor that drops frames, so do not credit it to them.

Keep today's core until the conditions hold and the whole bound is proved.

Sources, read as abstracts or excerpts: [1] the standard's scope, ecss.nl. [2] wiki.librecube.org. [3] Rufino and others, "Enforcing dependability and timeliness in CANELy", 2011.
[4] "A Columbus' egg idea for CAN media redundancy", 1999. [5] Clarke and Kroening, Rare Glitch slides, CMU. [6] "Fault-tolerant broadcasts in CAN", 1998.
