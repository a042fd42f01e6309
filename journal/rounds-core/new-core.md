# A core that is safe without clocks

**Problem.** The 0.1.0 core was fast (0.73 ms for attitude on Kestrel-9 without faults), but its safety leaned on
timers: a quarantine after a restart, a window after which a sequence number could be used again, a silence after which
a leader counted as dead. Each of the 27 cases in `tests/cases` broke it, and once the campaign stopped excusing
breaches, 259 of its first 3,000 seeds failed. Every repair had added a timer or an exemption, so we replaced the core.

**The rule.** Time may decide *when* a node speaks, never *what* is decided. The code is cut along that line:

| directory | decides | a mistake here costs |
| --- | --- | --- |
| `kernel/` | which batch a round holds, and which era is in force | agreement |
| `order/`, `codec/` | what a batch's names mean | integrity |
| `log/` | what is on disk, and when a sender hears so | durability |
| `policy/`, `services/` | who speaks, on which bus, and when | time only |

## Ordering

Each round is one instance of Paxos among the computers. The owner of the ballot sends ACCEPT, which names the
payloads; enough others send VOTE; COMMIT tells the nodes that keep no votes. A frame carries a hash of the history that
it extends in place of a wide round number, so a frame from another past matches nothing.

- **Votes are in RAM.** A disk write in the urgent path would cost more than the deadline. A computer that restarts has
  forgotten its votes, so it may not vote until a batch admits the nonce that it drew at this start. The old core waited
  out a quarantine instead, which a long pause elsewhere defeated.
- **Eras** cover the loss of a majority. They are the only thing that the kernel writes to disk.
- **Membership changes are ordered like messages.** One mechanism orders everything, so "the same view at
  the same place in the order" needs no argument of its own.

## Speaking

A control frame that the controller retries by itself is stale by the time it gets through, and holds the bus at top
priority meanwhile. So control frames are single-shot *offers*, which a node works out afresh from its state after each
event. There is no retransmission logic to get wrong: what is still needed is offered again.

Who speaks next is decided by turns counted in silence on the line, not by a timeout. A timeout has to allow for the
longest backlog; a silence proves that nobody before us in the order has anything to say. A node asks for a repeat only
after it has seen an error, so that a babbling or confused node cannot ask without limit.

## Naming a payload

At 65% load there is little room, and a batch must name its payloads in one or two frames. Worked out on paper for
Kestrel-9, and not built unless it says so:

| option | result |
| --- | --- |
| 29-bit identifiers on all data, with a long sequence number | 12.6 points more load: one bus cannot carry it |
| A sketch (sum of hashes) of the pool | Fails when a cut bus gives nodes different pools, which is when it matters |
| Rice-coded list of streams | 3 points more load |
| Senders confirm their own frames in life-signs | 21 points more load |
| Short urgent frames, dated by their phase in the period | A replay one period later passes for new |
| Stamps coded as differences | A lost frame makes the next one mean something else |
| **Stream and vehicle-time stamp; urgent data always 29-bit** (built) | 87.5% load, against the old core's 83.2% |

Also rejected: batching the urgent messages of two periods (it spends the deadline), letting slow senders go before the
COMMIT (their frames then sit between a lost COMMIT and its repeat), and reserving eras ahead (one more state to explore,
for a case that is rare).

**The price** is four points of load and 0.13 ms without faults. On vehicles that are near a bus's capacity when the
other is lost, the four points are the difference between meeting the bulk deadline and missing it.

## Replays

A babbler repeats frames that were once valid, so every frame must say when it belongs. The campaign found six ways in
which one still passed for new:

| what was replayed | what happened | rule now |
| --- | --- | --- |
| a JOIN | It readmitted a node that did not know it had been out. | A JOIN is stamped, and void if older than the node's last removal. |
| urgent data | The babbler stayed in the view until the stamp wrapped. | A repeat shows life only just after its first copy, and urgent stamps take 3 s to wrap. |
| a short relay | It was read in the wrong period. | An old payload is relayed in the long form. |
| an answer to an ask | It was proposed as a new message. | An answer fills a gap and is never proposable. |
| a COMMIT | It kept a new era from starting. | Only progress counts as a sign that the era lives. |
| a slow 11-bit frame | It was delivered twice. | `ReplayFilter` remembers each node's slow frames. |

**Wrong guess.** We expected the life-sign every 100 ms to protect the short frames: a babbler would replay it too and
be found out first. A babbler chooses any recent frame, and repeated babblers gave 7 duplicates in 25 s.

## What else went wrong

| symptom | cause |
| --- | --- |
| 12 of 8,000 campaign runs hung | The search for a salt that makes a frame safe from two flipped bits never ended if the weakness lay in the header, which the salt did not touch. The salt now whitens the payload, and the layout is checked when the plan is made. |
| Joiners never finished | Each one's request restarted the snapshot that the other was reading. |
| A new era's first round was ignored | The founder kept the old era's counters. |
| A takeover stalled with a majority alive | The owner counted its own promise among those it needed to hear. |
| Members were dropped as lagging | A stale or already answered round was taken as news of their position. |
| A node missed the last batch before a lull | We had left out the COMMIT when the next ACCEPT seemed sure to imply it. A decision is now always announced. |
| A node with one bus fell further behind | The answers that were to catch it up filled its only bus. |
| The 48-node refill missed its time | Every life-sign went on both buses while one was carrying the refill. |

Every one of these was in `policy/`, `services/` or the codec. None was in `Voter`.

## What reviews and long campaigns found

The kernel was right, and messages were still lost or garbled around it. Each of these needed thousands of seeds, or a
reader who had not written the code.

| symptom | cause | rule now |
| --- | --- | --- |
| The log held a payload that nobody had submitted. | A stale list took the place of the leader's own, and named a cell that still held an earlier lap's payload. The hash covers the masked bytes, so everyone agreed, and unmasked them wrongly. | A leader proposes only its own lists, and only credible cells. |
| A stream stopped for good. | A replay waited just beyond the window, where nothing looks. The real message was equal to it, so it was no news. | A channel is looked at again whenever its window moves. |
| Another one did. | The salts left a stamp's top bits alone, so a fragile prefix walked the stamp back below the stream's floor. | Salts change the top bits, and a stamp goes back two steps at most. |
| A third did. | A full queue dropped a node's own message, and no timer was left to resend it. | Own messages are never dropped. |
| A member's message had no outcome. | It skipped a round on a stale list, and took its own message for ordered. | Only counters that a hash has confirmed end a message. |
| A replay passed after one omission. | The leader had never heard the short frame that was replayed. | It remembers the short form of whatever came long, and doubts short frames after a deaf spell. |
| A bulk message was delivered twice, once in 20,000 seeds. | Its relay waited in a queue while a burst took the stream two laps on, inside one step of its stamp. | A cell's next message withdraws the relay of its last. |
| One foreign frame deposed the leader. | The turns waited for the end of a frame that they were never told of. | Every frame counts as activity. |

**Still open.** The filter forgets a sender's frames at its next life-sign. That is enough for the babbler of the fault
model, which repeats its most urgent recent frame, but not against a replay of any old 11-bit frame.

## Load

On one bus, vehicles with many attitude ticks or hundreds of streams fill 94% of the line, and the gaps inside rounds
take 4.6% more. Any backlog then ages bulk messages past their short form, the long form costs five points more, and
the backlog stays. `loop-rates`, `sporadic` and `streams-1000` missed bulk deadlines in `one-bus-edge` for this reason.
[Bus load](bus-load.md) has what was done about it.

We tried sending each life-sign on one bus whenever both work. Kestrel-9's `mission` fell to 85.4% load, but 99 of 2,000
seeds failed with it and without it, and `hot-one-cable-cut` broke. It does nothing for one bus, so life-signs are split
only during a refill. There it cut the loss in five disk swaps, 685 ms apart, from 1,157 accepted messages to 200.
What is still lost is the 3% of each bus that counts as spare but lies in gaps inside rounds.

## A tag that was too short

We had argued that a 16-bit commit tag was enough, because only corruption or a replay could bring a wrong one. Cut
buses bring them all the time: the small side holds a losing proposal, and then hears the winner's commit. One run with
thousands of cuts delivered two values at one position. Neither the explorer, which has ideal tags, nor the review saw it.

| option | |
| --- | --- |
| Name the ballot in the commit. | One value can be decided in two ballots, and two different commits with one identifier collide on the wire. |
| Widen every tag. | 32 more bits in every round, about 1.4% of Kestrel-9's bus. |
| **Widen it for a value composed after ballot 0.** | One bit of the contents' hash marks such a value. Ballot 0 has no rival, so a round without an election costs nothing more. |
