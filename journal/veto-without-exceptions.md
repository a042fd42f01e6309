# A veto without exceptions

**Problem.** Model testers found seven ways to get a misread frame past [the sender's veto](sender-veto.md), most with no second fault. Each had its own cause, so we first wrote a
sweep (`VetoSweep.NoLoneMisreadingIsDelivered`). It draws a vehicle, its hardware, any frame and a majority of misreaders. It had 155 of 1,078 misreadings delivered, far more than the seven explained.

**The rule.** No message is delivered before any objection, and then every veto, would have been heard. The old design had five exceptions to that: a deadline, a view, a short beat,
an objection about another computer, and a sender that would not speak.

| change | misreadings delivered |
| --- | --- |
| None | 155 of 1,078 |
| No exceptions, a wait for each round, and a keyed 32-bit hash that covers the claim | 79 of 7,584 |
| The waits allow for a mailbox in use and for a stuck stock adapter. Joiners keep their logs in a slow start. | 5 of 11,524 |
| A hushed node still vetoes. Void frames are counted by sender. | 2 of 23,066 |
| A sender vetoes at a carrier's question. A dispute ends as soon as the bus shows that no veto is waiting. | 1 of 22,851 |

**Rejected.** A sender's word for each message would also cover a sender that stops. It is a second frame for every message, which Kestrel-9's bus, 82% full, cannot carry.
Without it, the readers of a misread frame whose sender stops hear just what they would if it had sent those bytes, so that case stays open.

**Costs.** A node that has missed a frame now delays the others' deliveries by 0.35 to 0.8 ms, even past a deadline. Kestrel-9's mission still holds every promise. Three cells of the table
in docs/proving.md fall by one, since the 60 bit times that three computers wait are now always counted.

## Wrong guesses

- **Only one mailbox can be in use when the objection comes.** With software slower than a short frame, any of three can be.
- **Every round must wait.** One without data has nothing to veto. Making it wait moved time 0 away from the clocks' origin.
- **A generous wait costs nothing.** 0.53 ms after each veto made a 46-node vehicle miss its 2 ms deadline after each short cut. A veto now avoids the mailbox that is contending, and
  readers wait for a second veto only from a node that owes one.
- **Every veto answers a vouch or the objection.** A quiet member may sleep until the first veto. Once disputes ended sooner, the young log's check failed again, so that veto now prolongs the wait.
- **An objection for each computer that differs.** Not built: a computer with another log objects to the others' vouches anyway, so letting any objection stop everyone costs next to nothing.

## Is anything left to try against a second fault? (K11)

The last of the sweep's misreadings is [fixed](bugs/order/misreading-is-carried-on-past-its-veto.md). For a sender that stops, silence must stop meaning consent, so each message needs a word from its sender after its frame.

| form of that word | why not |
| --- | --- |
| A frame for each message | Kestrel-9 sends 6,000 a second. At 47 bits or more each, that is over a quarter of a bus that is 82% full. |
| The sender's next frame or life-sign | It may be 15 ms away. The order is total, so attitude messages would wait behind it. |
| A bit in a muster after each round | A forged or stale bit is again one second fault, and stock adapters have no musters. |
| A longer check in the frame | Eight bytes leave no room, and it only lowers the odds. Vehicles with room have it. |

The first would work on a bus with that much to spare, at the price of dropping the last messages of every node that crashes. We built none of them.
