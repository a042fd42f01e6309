# The muster: one-bit life-signs

Life-signs take 7.7% of Kestrel-9's bus: 1,621 frames a second, of 47 bits each, to say one bit. Switching them off saved 7.9 points
of load, more than any other saving that we found. A *muster* gives each node a one-bit slot after a designated frame instead.
It is only a hint. A computer calls a missing node with a frame in the log, and only the log removes it, so safety never depends on the gates.

This entry has the gates' side first, and then [the protocol's](#the-protocols-side).

## The contract

`src/wire/muster.hpp` shows the bits. A muster costs 12 bit times, and 6 more for every four slots, counting at least 16 slots. That is 84 for 48 nodes.

| question | answer |
| --- | --- |
| When is there one? | After each *kept* frame whose 11-bit identifier is in the range of `MusterRule`. Every node's gates must have the same rule, and a monitor. Other hardware has `slots = 0`, and keeps its life-signs. |
| Who answers? | A node whose software has armed its slot (`Wire::arm`; `arm` in the circuit). An order counts from the next start of frame. A reset and `disarm` end it. |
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

## The protocol's side

[The manual](../docs/protocol.md#musters) has the rules. Figures are Kestrel-9's, at k = 2 and f = 2.

| | life-signs | musters |
| --- | --- | --- |
| the protocol's share of the bus | 19.4% | 13.8% |
| 60 s of `one-bus-edge.toml` | 7,600 messages a second are too many | 8,000 are carried, and bulk takes at most 68 ms, or 81 with pulses |
| bounds under `crashes`, in ms: attitude, control, telemetry, removal | 1.753, 9.87, 48.4, 19.74 | 1.753, 9.40, 43.9, 19.74 |
| bulk under `few-crashes` | 159 | 128, or 152 with [pulses](#the-late-flag) |
| the most load under `crashes`, which leaves bulk without a bound | 107.5% | 104.4% |
| the simulator's instructions for 3 s, by Callgrind | 2,060 million | 1,949 million |
| its events and its turns, in 10 s | 89,286 and 123,108 | 75,191 and 117,894 |

At 8,000 messages a second the bus is never idle, and it keeps up only because the crashed computers submit nothing, which leaves 7,785. Without faults, 7,950 are carried for 60 s and 7,975 are not.
In that scenario messages do not pile up, but a computer that returns has no spare time in which to copy what it missed.

### How many musters

**One muster in each cycle cannot prove the removal time.** A forged slot looks exactly like an answer, and beside a dead bus it costs one omission. Musters 7.5 ms apart would
take 1.1% of the bus, but k = 2 can forge every one of them for ever. No checksum helps, since living nodes would cover any bit that they share with the dead one.
So k + 1 musters must fall in one window, each after a frame of its own. Only the last row below was built, and the others are arithmetic for 42 slots.

| musters in 15 ms | proves removal at | overhead | attitude's bound |
| --- | --- | --- | --- |
| two, after frames that go anyway | k = 1 | 12.4% | up to 1.91 ms |
| three, after the three vouches of one beat | k = 2 | 13.0% | 1.91, since two come before the majority |
| three, with the clock's marker as the first frame | k = 2 | 13.6% | more by twice what marker and muster exceed a full frame |
| **three of 34 slots, after remote frames of their own** | k = 2 | 13.8% | the same: 113 bits block less than a full frame |

### What changed from the first design

| first design | built | why |
| --- | --- | --- |
| Software arms its slot again for each muster. | It stays armed until software, the watchdog or a reset disarms it. | Every quiet node would have woken 200 times a second, with 66 µs to reply. Now the driver needs no new call, since `set_present` already means this on a computer. The price is that musters need the guardian's watchdog. |
| Whoever is missing once is called. | Musters go on until each node has k + 1 votes one way. | One omission can erase other answers at each computer. That could cost five calls and 20 life-signs, where a vote costs one more muster, which is less than a lost frame. |
| A call is a bitmap of nodes. | It is two bytes, the rows and columns of a square, and a muster follows it. | Software cannot take a frame back before the next arbitration, so a second computer's call would always follow the first. The muster gives it time, and lets the called load their answers. With more bytes, call and muster would block attitude for longer than a full frame. |
| Computers hold back their vouches until they have called. | The muster's frames simply outrank the beats, and one is kept loaded while a beat waits. | A held beat needs a round of plain vouches for the tick, which the removal's bound has no room for. |
| After a cut, one witness is called in each cycle. | A cable that alone lacks more than f members is ignored. | It needs no state, and no first cycle in which all are called. |

### Keeping the proofs

The average was never the difficulty. Life-signs spread their cost over six beats, but the worst cycle of musters falls in one, and what it leaves over delays the next tick.
Each row adds one change, under `crashes`.

| change | attitude | control | telemetry | removal |
| --- | --- | --- | --- | --- |
| as first built | 2.025 | 12.20 | 71.1 | 20.01 |
| The call is loaded during the last possible muster, in place of a spare one. Only the musters' beat is counted as missing its dismissal. | 2.001 | 12.14 | 71.0 | 19.99 |
| Two separate calls are not also counted as naming a rectangle. Nothing is then left over. | 1.753 | 10.53 | 43.9 | 19.74 |
| The spare computers' slots lie opposite the musters. | 1.753 | 9.40 | 43.9 | 19.74 |

The margin is about 40 µs. At k = 3, or with `reaction_us = 50`, musters lost attitude its proof, so the planner now requires the worst cycle to fit in a beat, and those vehicles keep their life-signs.
Of 300 random and 100 CAN FD vehicles, 10 get musters. None loses a class's proof, and four gain the removal's.
Bulk cannot be proved under `crashes` in this way, since even musters that never ran long would leave the worst load above 100%.

### What the hint can cost

- Beyond the bound, k + 1 flips of a dead node's own bit put its removal off by a cycle. No random run has done that, and a known failure pins it.
  No number of one-bit answers can prevent that, since n of them take n flips to forge. Each further muster would cost 0.75% of the bus, and does not fit in the beat.
  By arithmetic, noise that flips a bit in every second frame of the only cable forges all three about once in ten million crashes.
- It cannot cost a `late` flag, as the next section shows.

### The late flag

A stamp comes round after 1.3 s or more. A babbler that still holds an unsent frame could deliver it then, and it would look punctual. With life-signs the log either removes the babbler or shows its void frames.
With musters it can be silent for as long as its gates answer. A bench whose gates always answer delivered such a message after 1.6 s with no flag, so safety had come to depend on the gates.

| cure | result |
| --- | --- |
| Call each silent node in its turn, as first built. | Not enough. The turn is skipped while others are called, it counts beats where the stamp counts time, and a babbler can repeat the answer. |
| A fresh frame from every node twice a second | By arithmetic the overhead would be 14.1%. Not built. |
| Believe a node's stamps only for 0.6 s after a frame that cannot be old. An idle node sends a *pulse* at a life-sign's rank, in a beat of its own. | Safe, but even one pulse in a cycle took control's bound under `crashes` from 9.39 to 11.3 ms. |
| **The same, with pulses at the rank of a request to join, which tell the vehicle time** | Safe. Only bulk's bound moves, from 128 to 152 ms under `few-crashes`. |

The turns are gone: computers now call only a node that they doubt. Beside the pulses, the turns took another 1% of the bus on a vehicle with many slow senders.
Nodes that send a message every 0.3 s need no pulses. Each still sends one every 5 to 7 s, so that a receiver which has doubted it wrongly, for lack of a clock, does not do so for ever.
At first a joiner missed the proofs that came before it had a clock, and each snapshot rounded the ages up. Computers that kept restarting then flagged 17 punctual messages. A snapshot now lends the server's time, and grows by 24 bytes in all.
After a second of noise, a node with no clock could not date its pulse, and its next message put that off for seconds while the others doubted it. A pulse now stays due until one is believed.
A sensor's flash grew by about 1,500 bytes.

### Random and aimed faults

| runs, on the same seeds | fail with life-signs | with musters | cured | new |
| --- | --- | --- | --- | --- |
| 3,000 of Kestrel-9, from seed 7100000 | 36 | 34 | 11 | 9 |
| 3,000 generated vehicles, from 7200000, with musters forced wherever they can run | 37 | 32 | 6 | 1 |
| 1,000 of Kestrel-9, with up to five faults of any kind at or near a cycle of musters | 1 | 1 | 1 | 1 |

These ran before the refill had its budget for answers, and those of Kestrel-9 before the last two changes under "What the hint can cost" and "Wrong guesses". None gave a wrong answer or lost data.
Seven runs had a new late removal. We read the frames of five, and each waits for a carry or a new era, as the old ones do. The new missed deadlines and late rejoins were not traced.
In 150 more runs like the last row's, `--eager` gave the same history, and so did `--every-bit` in the 38 that tried it.

On the finished code, 14 of 1,300 runs of Kestrel-9 from seed 7300000 fail, against 18 with `muster = false`: seven are cured and three are new.
With pulses it is 14 too. Two things there looked like the musters' fault, and were not:

- Restarts of all kinds rose from 386 to 412. The campaign fits its disk swaps to the spare capacity, so with musters the same seeds draw more of them, and 429 power cycles in place of 408.
- Seed 7300753 excludes a correct computer either way, and with musters the group then restarts. Its shrunken faults restart the group with life-signs too, in 22 of 30 seeds.
  A computer with the wrong plan still answers the gates' roll call, and they prefer its cable to the one that a member needs.

In 8 climbs of 500 steps for each row, the adversary beat no bound and broke no promise.

| target | faults | found, ms | bound |
| --- | --- | --- | --- |
| removal | `crashes` | 18.12 | 19.74 |
| removal | the whole bound | 18.33 | none |
| attitude | `crashes` | 1.49 | 1.75 |
| attitude | one bus out | 1.95 | 35.6 |
| control | `crashes` | 4.05 | 9.40 |
| telemetry | `crashes` | 17.7 | 43.9 |
| bulk | `few-crashes` | 28.5 | 128 |

### Wrong guesses

- **Judging the gain by the plan's whole demand.** A CAN FD vehicle with one quiet node got musters, because they tipped it into sharing rounds, which looked like a saving. It lost every proof. Comparing only beats, life-signs and musters was wrong too: `small-frames` gained nothing, since messages already filled its slots. The planner now requires a gain by both measures.
- **That the simulator would gain as much as the bus.** Frames fell by 16%, but turns by only 4%, since each computer wakes three times in a cycle and a quiet node still wakes every 20 ms.
- **That more spare time is harmless.** As much data yields to a refill as is spare, which now reached past bulk into telemetry. What musters free no longer counts there.
- **That the Arm compiler had miscompiled the call.** The emulated core parted from the simulator after each one. The tape's reader skipped steps named `call`, which was also its word for another kind of line.
