# The muster: one-bit life-signs

Life-signs take 7.7% of Kestrel-9's bus: 1,621 frames a second, of 47 bits each, to say one bit. Switching them off saved 7.9 points
of load, more than any other saving that we found. A *muster* gives each node a one-bit slot after a designated frame instead.
It is only a hint. A computer calls a missing node with a frame in the log, and only the log removes it, so safety never depends on the gates.

The gates' side is built, in the model and in Verilog. The protocol's side is the design at the end of this entry. Until that is built, no vehicle has musters.

## The contract

`src/wire/muster.hpp` shows the bits. A muster costs 12 bit times, and 6 more for every four slots, counting at least 16 slots. That is 84 for 48 nodes.

| question | answer |
| --- | --- |
| When is there one? | After each *kept* frame whose 11-bit identifier is in the range of `MusterRule`. Every node's gates must have the same rule, and a monitor. Other hardware has `slots = 0`, and keeps its life-signs. |
| Who answers? | A node whose software has armed its slot (`Wire::arm`; `arm` in the circuit). An order counts from the next start of frame. Each kept designated frame disarms the slot, and so do a reset and `disarm`. |
| How is it read? | Each kept designated frame gives every keeper exactly one `MusterResult` (`Output::musters`; `mustered` in the circuit). For each cable, it says whether all guards and sync bits were right, which makes the cable *sound*, and if so who answered there. With no sound cable, the muster is *void*. |
| A crashed or paused node | A crashed node drives nothing. A paused one answers at most once more, and not at all once the guardian's watchdog has disarmed it. |
| A deaf or cut-off node | It misses the frame, or its answer reaches nobody. With one link down, it is missing on that cable only. |
| Bus-off | The gates answer only if the controller sent an overload flag in the muster's first bit, which a bus-off one does not. |
| A bad transmitter | The model's `bus_off` fault loses the node's answer on that cable. A real transmitter that garbles frames but can drive one bit would be found only when it next sends a frame. |
| A babbler | It can arm only its own slot, since the gates hold the number. Its guardian must refuse the designated identifiers, or limit their rate. |
| A dead or stuck cable | It misses the sync bits, or fills the guards, and so is not sound. |
| A noisy cable | It can forge a slot. `present()` therefore needs the answer on every sound cable, even one that the gates have shut. |

**The one guarantee:** if some cable carries a muster to a reader with no wrong bit, then a silent node is not in that reader's `present()`.
A forgery thus needs a wrong bit on the good cable, and the record counts any wrong bits in a muster as one omission of its frame.

What one flip does:

| where | effect |
| --- | --- |
| in the designated frame | As for any frame. If that is dropped there is no muster, and the slots stay armed. |
| in its last bit, or the two after it | The monitor hides it, and all nodes begin in step. |
| in a slot | Those who see it read that answer wrongly on that cable. Nothing can detect this. |
| in a guard or a sync bit | That cable is not sound for those who see it. |
| in a guard, so that six bits in a row are dominant | Those who see it send an error flag, which makes the muster void for all. The frame stays kept. The cable is blamed as for a lost frame, so k + 1 of these shut it. |
| in the three bits after the muster | An overload or error frame. |

## The choices

**Holding the controllers off.** The gates show each controller a chain of overload frames, and keep its flags off the cables. CAN counts no error
for those and sets no limit on how many a node must react to (recalled from ISO 11898-1, whose text we did not have). The controller gets a falling edge at least every 23 bits, from its own gates. The gates get one
from the cables every six bits, and the last is 12 bits before the next frame. The alternatives were not built:

| option | why not |
| --- | --- |
| Show the controller an idle bus | It would start a frame, read none of its bits, and count eight errors. |
| Hold it dominant, or restart it as in a roll call | Eight errors for every eight bits, or the driver's help 200 times a second. |
| Slots in the data field of a real frame, with a CRC that all gates compute | Any controller could read it. But it takes about 107 bits, the gates would have to send frames, and one noisy cable could forge slots for all. |
| No guards: 48 bits | A flag would pass for six answers, and 27 answers in a row for a stuck cable. Bit clocks would get no edge. |
| No closing sync bit and rest: 72 bits | A node that is out of step would read the muster and the next frame as one, and destroy that frame. |

**Fresh gates skip one rest.** A muster begins after 11 recessive bits, just where a starting node would join and send. So fresh gates join only after a
frame whose identifier they have read, or 22 bits of idle bus. We had forgotten this in the searches' rig, which damages a cable at bit 20: 64 of 2,000 cases
failed until its faults waited for the nodes to join. The same can happen without musters, if a cable sticks in the first 11 bits.

**Stock nodes cannot share such a bus.** A controller without these gates takes each muster for a bad frame, and flags it. A listen-only analyser logs an error there, and
may lose the next frame (argued, not tried).

## Searches

The gates' searches of [gates.md](gates.md) were repeated with a muster after the frame, and with their faults reaching past its end. Each is an even sample (`KESTREL_WIRE_CASES=600000`).
Wherever nodes differ, the wire has recorded them as misled.

| faults | cases played | nodes differ |
| --- | --- | --- |
| one flip, any cut, any mix of shut cables | 527,124 | 0 |
| one flip, the sender's crash at any bit, any cut | 419,155 | 0 |
| a crash or a cut at any bit | 267,115 | 0 |
| two flips in the frame's last two bits | 601,988 | 0 |
| two flips on one cable, with or without a cut of it | 1,100,945 | 0 |
| three or four flips on one cable, around the frame's end | 762,287 | 0 |
| a pulse of up to 48 bits on one cable | 469,029 | 0 |
| two flips on the only cable | 415,672 | 34 |
| a flip, and a cable that fails near the frame's end | all 419,580 | 112, as without a muster |

Under random traffic beside one bad cable, nodes agreed in all 2,600 runs. With a muster after every frame, climbs of 600 steps lost at most 5, 9 and 10 frames in a window at
k = 1, 2 and 3, where the analysis allows 8, 12 and 16. The short cut across a muster equalled `every_bit` in 3,000 random runs, and the circuit equals the model over 12 million bits.
For 48 slots it adds about 150 LUTs and 134 flip-flops (Yosys 0.69). The result takes 96 of those, and only computers need it.

## The protocol's side: a design

All of this is arithmetic for Kestrel-9 at k = 2. None of it has run.

**One muster in each period cannot prove the removal time.** A forged slot looks exactly like an answer, and beside a dead bus it costs one omission. Musters 7.5 ms apart would
take 1.1% of the bus, but k = 2 can forge every one of them for ever. No checksum helps, since living nodes would cover any bit that they share with the dead one.
So **k + 1 musters must fall in one window**, each after a frame of its own.

1. After every sixth beat, where the life-signs' slots are now, the computers send k + 1 designated remote frames, and one more for each muster that is void. These rank above the beats and below urgent data and its vouches.
   A computer vouches for the next beat only when it has read k + 1 results and made its call, so a caller's crash loses nothing.
2. A member arms its slot at that beat, and again at each designated frame but the last. It has the muster's 78 bits for that, which must exceed `reaction_us`. A node that is no member never arms.
   The watchdog disarms the slot, where it now calls `set_present(false)`.
3. If a member is missing from any of the results, a computer sends a *call* that names it. The call is in the log, and does what a slot does today: the member must send a life-sign, or the next beat removes it.
   A call counts for a beat only if it precedes that beat's first vouch, so that a living member has time to load its answer. Other computers take back a call that adds nobody.
4. The roster no longer ages a member that has a slot, unless it is called. Each should still send a real frame every few hundred milliseconds, for the sake of bad transmitters and of faults beyond the bound.

**Removal.** At worst a node fails just after answering the first muster of a group. The other two are forged, and so are the first two of the next group, 15 ms later.
The third is true, and the call follows it by a reaction, one blocking frame and its own 0.1 ms. With 0.38 ms for the musters, it is in the log 0.65 ms after the sixth beat, and the seventh removes the node.
That is today's seven beats, so the bound of 19.74 ms should stand. A paused node can answer for as long as the watchdog takes, as a loaded life-sign can today.
A dismissal straight after the call could save most of the last beat.

**Overhead and blocking.** The three regular computers and the three IMUs are heard anyway, so 42 slots will do, which take 78 bits. Today's overhead is 19.3%, of which 7.9 points go.

| musters in 15 ms | proves removal at | share | overhead | attitude's bound, 1.753 ms today |
| --- | --- | --- | --- | --- |
| two, after frames that go anyway | k = 1 | 1.0% | 12.4% | up to 1.91 |
| three, after the three vouches of one beat | k = 2 | 1.6% | 13.0% | 1.91, since two come before the majority |
| **three, after remote frames of their own** | k = 2 | 2.5% | 13.9% | the same: 55 + 78 bits block less than a full frame's 135 |
| the same, with the clock's marker as the first | k = 2 | 2.2% | 13.6% | more by twice what the marker and muster exceed 135 bits |

We recommend the third row, or the second if load matters more than attitude's margin. With all 48 slots the third row blocks for 139 bits, which adds 8 µs.

**A cut cable** makes every node beyond the cut missing on it. Calling them all would bring their life-signs back, just when the bus has no room for them. But once a called node
has answered by frame, the cable that lacked it is not the one that joins all correct nodes, or else it has spent an omission. So a computer may trust the other cable alone, and call
just one such *witness* in each period. The analysis must still allow for one period in which all are called.

**The simulator** must pass `Output::musters` to computers, add `arm` to `can::Controllers`, and wake every member for the designated frames. That is three turns in 15 ms, where a life-sign takes about two.
An attempt's `end` already includes its muster, so loads are right. Flips and noise reach the muster as further bits of its frame, but the adversary does not aim there yet, and exports do not draw it.
