# Five more ways past a living sender

**Problem.** Vehicles without room for [consent](consent.md) keep the veto. Seven stored inputs of [a sender's say](a-senders-say.md) still delivered wrong bytes, and three of them had no known cause.

**Invariant.** A sender that can use the bus has its veto heard before any computer assents, whatever has become of its log or its controller.

## Why not the sender's word in every dispute

We read the study's prototype again, and did not build on it. One of its costs cannot be cured. A node misses a frame, objects and crashes, which is within the bound.
Readers hear just what they would if its last frame had been misread. A rule that needs its word then holds every later message until its removal, 16 ms on Kestrel-9, for a deadline of 2 ms.
Asking fewer senders, or asking in a muster's slots, shortens only the disputes in which all answer. A rule that stops waiting takes silence for consent again.
Asking for words only after an outage or a burst would cost no deadline that is owed. It needs the prototype's code beside the assents', and a sensor has no flash for both. It was not built.

## Causes and cures

Each input has 24 tries. The figures are those that deliver wrong bytes.

| input | cause | cure | before | after |
| --- | --- | --- | --- | --- |
| `no-veto-after-an-outage` | The frame was read as another node's. That had sent nothing, so it gave its log up without a veto. | It keeps a veto as its *last word*, for the next objection or a question that names it. | 23 | 0 |
| `slow-veto-never-comes` | The same, since an error had put the objection off by 1.2 ms. | The same. | 16 | 0 |
| `assents-outrun-a-sender-after-an-outage` | The sender was error-passive and resting. Computers allowed for that only if the dispute had begun before the outage. | They allow for it after any outage. | 8 | 0 |
| `short-outage-leaves-a-sender-resting` | Likewise, after an outage too short to count as a standstill. Fresh probes of the cure above found it. | And after 2,200 bit times without any acknowledgement. | 3 | 0 |
| `cut-reader-waives-the-veto` | A computer gave the round while its own objection was waiting. | After an error, it holds that round back. | 17 | 0 |
| `stock-sender-misses-a-read-back` | Stock readers are told of no errors, so only the sender knows that it was out of step. | It repeats its veto when it turns error-passive, and its frames are read back again. | 4 | 0 |
| `veto-comes-after-a-first-part` | A split kept the majority's last vouch from the sender. | It vetoes on hearing another's veto or hold after an error. | 10 | 3 |
| `late-objection-is-waived` | An outage put the objection off past the majority. The one computer that had given the frame then waived its veto, and three more gave it. | It waives nothing after such an objection. | 8, at 4 nodes | 8, at 1 or 2 |
| `veto-missed-after-a-split` | The split keeps the objection from most computers. | None. | 5 | 5 |

What is left of the last three has the sender or a reader cut off at the moment of the objection or the veto.

## Result

| probes | delivered, in the three excused cases | otherwise |
| --- | --- | --- |
| 52,750 from seed 170000, before | 0.8.0 has about 8 in 100 | 9 |
| The same, without the two cures that they then led to | 4,071 | 2 |
| 52,600 from seed 910000, which no cure had seen | 4,114 | 0 |

That is half of the 100,000 that were the goal, and too few to show a lower rate than 1 in 10,000 for sure. The last build differs in allowing for no cut under 2,200 bit times.

## Costs

A sensor's flash grows by about 400 bytes, and its memory by 60. A dispute just after an outage lasts up to 5,500 bit times longer. A node without a log sends one veto more. On the full bus of `forgetful-voter`, five nodes then wait in vain for outcomes, for three or four.
On CAN FD each misreading that is now vetoed counts as a needless restart, since no record says that an FD frame has passed its checks.

## Wrong guesses

- **"Only a standstill leaves a sender error-passive."** An outage of 4.4 ms did, with the errors that follow it.
- **"The computers could read back again after an idle bus."** The bus had been idle just before the read-backs that the stock sender missed.
- **"A computer can allow for an outage after any cut of its own."** Two brief cuts, within the bound, then made an urgent message 3 ms late.

## Not tried

A reader could wait for an objection after any long silence within a round, as it does after an error. That should stop `late-objection-is-waived` whole. But a spare computer's turn is such a silence too, so it moves delivery times without any fault.
