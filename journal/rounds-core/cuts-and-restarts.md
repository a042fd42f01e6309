# Cases that passed on one seed

**Problem.** Four scenarios held on some seeds and not on others. We swept seeds and read the frames before each first breach.

| scenario | failed before | after |
| --- | --- | --- |
| `unknown-at-shutdown` | 8 of 40 | 0 of 80 |
| `fast-stream-hides-breach` | 38 of 200 | 8 of 200 |
| `two-cable-cuts` | 13 of 16 | 1 of 160 |
| `moving-cut` | 8 of 16 | 2 of 32 |

Other changes to the core landed between the columns.

| symptom | cause | rule now |
| --- | --- | --- |
| A newcomer asked for payloads for 10 ms, and starved the control class. | It lacked a second list, but kept only the first four things missing. | A missing list is always among them. |
| Bulk messages waited 20 ms under a new leader, and the next newcomer lacked them. | A restarted computer trusts no short frame before its sender's life-sign, which a busy node sends every 100 ms. | After a computer's admission, slow data does not put off the life-sign. |
| A computer back from a 3 ms cut stayed, and was late after its grace. | It collides with others as it returns, and took those errors for a jam. | Unacknowledged frames prove the fault its own, even for one missed round. |
| It rejoined at once, and fell behind again. | Messages from the cut were still unordered. | It listens first, as after a restart. |
| With two cuts, rounds named what one bus had not carried. | One bus was proved cut before the other, and left out. | A bus is left out only if the other lacks nobody. Those that have just left the view count, or they could not rejoin. |
| A request to join never crossed a cut. | It was relayed only once the slowest class had drained. | It counts as passed over by any slow frame. |
| A search for outcomes never ended. | Those that lacked the page were not asked again while others stayed silent. | They are, and silent computers are asked last. |
| A leader cut off for 1 ms proposed a removal, and the next cut made it binding. | Silence cannot tell a dead member from a cut. | After a stall, a verdict needs a majority heard between the polls. |
| Every member left at once, although none was behind. | An answer queued for eight rounds, and its number then passed for a later round's. | It is withdrawn after six. |

## Confirming a verdict

| option | |
| --- | --- |
| Always run a round between the polls. | Not built. It takes about 0.6 ms of the 1.66 that a removal has to spare. |
| Run a round when a life-sign falls due. | Not built. It adds rounds without any fault. |
| **Do so for 50 ms after a stall beyond the bound.** | Late removals in 1,500 campaign seeds were 10, against 15 before it and other changes. |

## Wrong guesses

- **Any missed round is the node's own fault.** It changed nothing in the case, where errors hid the lapse. It also excluded a
  correct computer whose round was slow to cross a bridge.
- **Letting a node join although it has had no round whole for 25 ms.** `two-cable-cuts` failed on 2 seeds of 96, against 1.
- **Listening again after every snapshot.** The node had not always taken one.
- **Waiting for both buses would mend `two-cable-cuts`.** Alone it took the failures from 13 of 24 to 20. The buses were then
  never free of bulk data, which uncovered the relay of joins.

**Left.** A node can deliver one urgent message on time, which ends its grace, and then skip a round whose payloads went
during its cut.
