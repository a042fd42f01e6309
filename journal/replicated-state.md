# Replicated state

**Problem.** A third of a trial satellite's code handed state to a rejoining computer and recovered it after a power cycle. The manual had only a recipe, which replayed the whole log.
A prototype above `Application` showed that a library could do it, and failed in five ways.

| the prototype | cause | now |
| --- | --- | --- |
| Accepted inputs were silently missing when their only holder was away, or their sender was told `accept` later. | It always gave up after its patience. | A hole is passed only when a replay of it is final. Patience is the user's choice, and brings `on_doubt`. |
| The state was lost if every replica was down for longer than the retention time. | The disks knew nothing of checkpoints. | `DiskLog::trim` asks for a floor, which it reads from the receipts. |
| On Kestrel-9 a rebuild of 1 kB took 6.3 s. | Every stream's entries crossed the bus. | A computer reads its own disk, and replays only its gaps: 0.52 s. |
| With a backlog of 10 kB it never finished. | The replay began at its own mark, and all inputs since had to fit. | It rebuilds first and marks afterwards. A full backlog only moves the target. |
| The analysis counted 47.7% of the bus for 2.7%. | Each replica has a stream of parts. | One is counted. A new author waits one gap after its mark, so that they share a rate. |

## How a joiner gets the state

| option | |
| --- | --- |
| It reads the last checkpoint from the log, and replays from there. | No bound, since replays have only spare time. And a replay across a restart is never final while a computer is dead. |
| The group stops while a member sends it, as in a view change of Isis. | 64 kB take 10 s at 15% of a classic bus. |
| **A mark in the order, and the image at that mark in parts.** | As in the prototype. Agreement rests on the order alone, so every rule about who sends can be a guess. |

The prototype let the next replica carry on a dead author's checkpoint. That saves at most one transfer after a further fault, and was dropped.
A joiner could wait for two transfers, which is 0.85 s on Kestrel-9. So the author now begins again for a joiner if nobody waits for the checkpoint under way, but only once in a row.
The slowest of 20 joins is then 0.45 s. The promised time still counts two.

Parts have 64 bytes, and not 256. Each long stream adds room for an unfinished message to the snapshot that every joining node is sent.

## When no replica has it

Any entry on any disk is agreed, so it can be applied whether or not it is safe. Only a hole needs proof. That made the rebuild a cursor that never goes back, where the prototype began again after each provisional answer.
The state may therefore hold an input that was delivered, never accepted and later lost. The promise allows that.

**A computer that never returns blocks a later rebuild for good,** unless `patience_ms` is set. We looked for a rule that would go on if the missing computer had left the view before the checkpoint. It is unsafe.
Let c return, found an era with a, and accept inputs. Then a's disk is replaced, all three start, and the power goes again before the refill. The disks of a and b now end with c out of the view, and only c has the inputs.
A disk would have to remember that it is unrefilled, and an old disk cannot.

**The floor lags by one checkpoint.** A receipt may be on one disk only. If that disk trimmed up to it and the power then took the receipt, readers would start at the one before, which is gone.
So a receipt also names the one before it, which the accept of the last part has made durable. The cost is one more checkpoint on each disk.

## Wrong guesses

| guess | what happened | rule now |
| --- | --- | --- |
| Every replica may as well rebuild at once. | On Kestrel-9 a replica with a blank disk took the little time that a refill leaves for fetches. The rebuild took 7.5 s, and 1.55 s without that replica. | One that needs much from the bus waits for ten rejoin times, if another replica is a computer. |
| A computer with no receipt needs much from the bus. | If the first era is not the first number, no disk has position 0, and all three waited 5 s. | A closed hole at 0 will do. |
| Windows can step from era to era. | An era begins up to 2²⁸ positions into its range. | A window ends where the own disk's closed hole does. Without a disk it first makes sure of the newest receipt. |
| The program and the replica can take turns at the fetch. | No fetch could be called off. A program that replayed the whole log on joining made a rebuild take 7.5 s, for 0.12 s. | The program's waits, unless the rebuild is blocked. |
| A replay may as well survey from where it begins. | On Kestrel-9 each replica's disk ends elsewhere, so each had its own survey, in the twentieth that a refill leaves. After a power cycle with a lost disk, the slowest of 60 rebuilds took 2.73 s. | A survey begins where its era does, so one serves all: 1.69 s. |
| `marshal` refuses what it cannot restore. | It makes two lists of a shared one, and `bytes` of a `bytearray`. After a power cycle all replicas were wrong alike. | Each save walks the state, and names what would change. `pickle` keeps those, but gives unequal bytes for equal states. |

## A replay of chosen streams

A replica that is no computer read every stream, so on a bus with less spare time than load it never caught up. An ask is one full frame, and has no room for a set of streams.

| how the server learns the choice | |
| --- | --- |
| The ask names a state, and the plan has a bit for each. | Enough for replicas, but programs could not choose. |
| A mask of 48 bits, over the streams' numbers modulo 48. | One frame. But a state has a dozen streams, so a quarter of a large vehicle's traffic would pass too. |
| One choice on each computer, told before each ask. | Two askers would keep overwriting each other's. |
| **Each computer keeps each node's, and a page bears its digest.** | Chosen. Nothing needs to be acknowledged: a wrong digest makes the asker tell it again. It costs a computer one bit for each node and stream. |

The frame's code had a bit that only offers used, which makes room for more queries. So no other frame changed.
The link and a computer's own disk are fast enough to send everything, and the asker leaves out the rest.

The rebuilder could no longer tell a hole from the positions that it was given. A provisional answer does not say either, since entries on too few disks can be applied. So the replayer says where its first unproved hole was.

A replay can now be called off, and that made the growing windows needless. The rebuilder asks once for what is near, and then for all the rest. It calls that off when its backlog is full.
A program's replay is called off for a rebuild, and goes on afterwards from its last entry. The program sees one answer.

The checker does not know the stream of each old position, so it compares the entries of such a replay and cannot tell that one is missing. It does judge the state that is built from them.
[The sweep of last messages](../experiments/last-messages/README.md) judges programs' replays.

## Judging it

A digest cannot show which inputs a state lacks, since each restart may drop any tail of unaccepted ones. So the record has each call to a machine, and the checker follows what was passed over through every image.
The breaches count under the promises that exist, as the gateways' do, so that other vehicles' verdicts are unchanged. [The oracle](../experiments/state/README.md) gets the same answer from a program's own files.

[The figures](../docs/figures.md#replicated-state) have its sweep. It and the checker caught planted bugs in the same numbers of runs:

| planted bug | runs | each caught |
| --- | --- | --- |
| A joiner drops the inputs that came during the transfer, or applies them twice. | 16 each | 15 |
| A rebuild drops the inputs among a checkpoint's parts. | 16 | 11 |
| A provisional hole is passed. | 60 | 1 |
| No checkpoint is sent for a joiner. | 16 | 0 |

The last does no harm in time: the joiner rebuilds the state and sends a seed. So only a unit test shows that the checker catches a slow join, and nothing shows it of the oracle.

In 37 of the sweep's runs some replica was out of step at the end. In 33 a computer was out of the last view, in three the last view was more recent than the promised time, and in one a computer's disk was full, so that it could close no hole.
The oracle's first six finds were its own: its hash had a fixed point at the empty state.
The other promises that broke in 35 runs break without a state too. In 1,000 relentless seeds on a classic and a stock vehicle, 15 runs failed with a state of 8 kB, and 15 without it.

Two further sweeps followed the replay of chosen streams, with 3,000 seeds each from 810,000 and 820,000. Neither found a wrong, missing or late state. In 11 runs a replica was out of step at the end with every computer a member.
In nine of those the last view was under a second old, in one a joiner was within its time for 64 kB, and in one a disk was full for good.

## Recovery that seemed to grow

In the 24-hour flight the slowest rebuild took 3.6 s in the first six hours and 6.5 s in the last. All five that took over 6 s came after hour 15, so we looked for something that grows with the mission.

That was a wrong guess. A swap after 300 restarts was no slower than one after none, and 30 swaps at random times had five slow ones, one of them after ten minutes. The flight's faults repeat with periods that drift against each other, so like cases come in a row.

A rebuild waits until the hole before the new era is final. The computers record that from the surveys that pass, and of several they follow the lowest until it is complete.
A new disk's computer asked for one from position 0, and then for another, which took its place at a computer that had not answered yet. So the first never ended, all later ones were passed over, and the hole became final only by the lists after the refill.
Now an unfinished survey lapses after eight retries without an answer.

The same trace showed the new disk's replica surveying too, from each era that the refill had reached. That doubled the cost of each round, in the twentieth of the bus that a refill leaves. It now defers, as one that needs much from the bus did already.
Both changes were measured together, on those 30 swaps, from the power cut to the mark of the seed:

| | median | slowest |
| --- | --- | --- |
| before | 3.0 s | 6.0 s |
| before, without the five whose survey was stuck | 2.9 s | 3.3 s |
| after | 1.8 s | 2.0 s |

The whole day was then flown again at 83d42d78. The slowest time in each quarter was 2.6, 2.4, 2.5 and 2.6 s, for 3.6, 3.2, 6.5 and 6.5 s before. The simulator's own process still gains 0.9 MB in the day, which we have not traced.
The final core, 1a8d1f1b, then flew the whole day too, with 2.8, 2.4, 2.8 and 2.8 s. Its sweep was cut short at 2,397 seeds by an overloaded machine, and 660 more followed from seed 1010000. They are in [the figures](../docs/figures.md#replicated-state).
In six of the first 2,397 a replica was out of step at the end with every computer a member. In five the last view was more recent than the promised time.
In seed 1001808 both replicas with a disk had a new one, so each deferred to the other for the whole 5 s of stock adapters. That is what deferring costs. We did not find out whether the older rule would have waited there too.

Two other leads were no such stall. In the outside check's seeds 25100070 and 25000014 a fetch and a rebuild never end, on buses that are 96 to 98% busy. We take them for the known issue `fetch-without-spare-time`, and have not traced them frame by frame.

## The rebuild as one read

After 0.8.0, model testers found [three rebuilds](bugs/recovery/rebuild-never-ends-or-follows-the-whole-log.md) that never ended or grew with the log. All came from the rebuilder's being a second replayer, with its own reading of the disk, near and far windows, and rules for when to look and when to defer.
Each could have had one more rule. We tried to do without all of those first, and kept that.

| was | is |
| --- | --- |
| It trusted its own disk's receipts, and fetched every stream's last message now and then. | It asks once for the last messages of the state's own streams. Those have consecutive numbers, so no frame changed. It asks again only if it is blocked, or meets a newer receipt. |
| It gathered a backlog of inputs, and learnt at the replay's end which it could apply. | The replayer notes a miss before it gives the next entry, so each is applied as it comes. |
| It read past a newer checkpoint. | It begins again from that, and so keeps its doubt. |
| A replica with a new disk, or none, deferred for 2 s. | None defers. |
| A blocked rebuild gave the fetch away. | Each try pauses the program's replay, which then gets as long as the try took. |

We feared that the further survey, and replicas that no longer defer, would bring back the 7.5 s above. They did not. These are Kestrel-9's medians and slowest times, in seconds:

| | runs | a power cycle | that, and a replica's disk lost |
| --- | --- | --- | --- |
| before | 20 | 0.52, 0.55 | 1.31, 1.68 |
| after | 60 | 0.54, 0.60 | 1.67, 1.71 |
| before, with two more replicas that have no disk | 12 | 0.52, 0.59 | 1.30, 1.68 |
| after, with those | 12 | 0.56, 0.62 | 1.68, 1.72 |

A lone replica of 64 bytes with a new disk took 0.4 s after 4 s of log, 3.0 s after 40 and over 13 s after 160. It now takes 0.8, 0.6 and 1.0 s after 40, 160 and 640 s.
One of 4,000 bytes takes 3 to 5 s at any of those ages, since it fetches in the twentieth of the bus that the refill leaves. The oracle found no wrong, missing or late state in 300 seeds, with 888 rebuilds.

## The examples

`examples/closed_loop` and `examples/tern` kept their state by hand, and their pages hunt bugs that were planted in that code. Tern's computer went from 192 lines to 131 with its state.

| obstacle | now |
| --- | --- |
| The closed loop is compared with plain CAN, which cannot carry a checkpoint. | `compare.py` leaves the `[[state]]` out there. The program is the same, and is never in step. |
| It must steer while it is out of step. | It applies each sample to a controller of its own too, and steers by that meanwhile. |
| The planted bugs were in the hand-over. | They are now mistakes that a user of `Replicated` can still make: a stale copy of the state, an `apply` that reads the view, and a value that is kept outside the state. Tern's third, which lost commands at a power cycle, has no such form and is gone. |

The closed loop's computer is also played on an emulated Cortex-M4, so a replica now joins and sends a checkpoint there.
