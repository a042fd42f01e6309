# CAN FD: frames and the wire

Kestrel-9 fills 85% of a classic bus, so larger vehicles need CAN FD. Most vehicles will stay classic, and must not pay for it:
their histories stay the same, the simulator stays as fast, and the Cortex-M4 build had 84 bytes of flash to spare.

## How a frame is held

A classic `Frame` takes 16 bytes. That makes a `wire::Report`, which every node reads for every frame, exactly one cache line.

| option | verdict |
| --- | --- |
| `Frame` holds 64 bytes, or 8 in classic firmware | A report would take 120 bytes, and the core would have two layouts that differ by a build option. Every digest of `frame.data` would still compile, and cover only eight bytes. |
| `Frame` holds a pointer in place of a long payload | The core stores frames and sends them between processes. Each such copy would dangle, silently. |
| `Frame` holds a hash of a long payload, which travels beside it | Digests would cover every byte unchanged. But `data` would mean two things, and equality would be a matter of chance. |
| **`Frame` stays as it is. `FrameView` is a header and a pointer, and `AnyFrame` owns 64 bytes.** | Taken. |

Only the last was built. A `Frame` converts to a `FrameView`, and nothing converts back by itself. So when a function of the core
starts to take a view, the compiler finds each place behind it that still assumes eight bytes. The one way back is `head()`, which is easy to search for.

## One definition of the format

`FdParser` is the format as a state machine. The encoder asks it for the next bit and feeds that bit back, and a receiver feeds it
what it reads. Since both would share a mistake, three other things check it: 1,004 frames recorded on real wires, a second encoder
in `test_frame.py` that divides polynomials, and `fd_shape`, which counts stuff bits 56 at a time and needs no CRC.
No recording has ESI set, so that bit rests on the second encoder alone.

## Two rates on one grid

`Config::data_ratio` divides each bit time into that many *ticks*. A node in a data phase reads a bit at every tick, and the others sample at the last.
A node that leaves the data phase waits for the next bit time. After an error it flags at once, and counts six bits from there. So every frame lasts a whole
number of bit times, and gaps, short cuts and guardians did not change. Crashes and cable faults still take effect at a bit time's edge, while a flip hits one fast bit.

On 100 frames recorded at 500 kbit/s and 2 Mbit/s, the unrounded time of the ACK is 100 to 140 ns early, which is their loop delay. Rounding adds up to three ticks.

Where implementations differ, a second dominant ACK bit makes the frame one bit longer, and a recessive `res` is a form error. Equal FD frames
of two senders merge in the model, but real controllers need a single sender in a data phase, so no protocol may rely on that. Skew between the cables is not modelled.
By our estimate, ordinary transceivers bear 2 Mbit/s behind these gates and signal-improving ones 4. Faster rates are for simulation only.

## The gates

Three more parsers run in the gates. One follows what the controller is shown, so that both change rate together, and one follows each cable.
The cables are compared at every fast bit, and all other rules act once a bit time. That much we had planned. The searches and some thought then found that it needs these rules too.
Each figure is from just before that rule was added, and each is 0 with it unless said.

| rule | without it |
| --- | --- |
| Hide a dominant bit after the ACK from the controller. | One flip would shift that node's verdict by a bit. This was argued, not measured. |
| Edges restart the monitor's runs only in a data phase. | We first let every edge do so. A glitch of one tick in the end of a frame then made nodes differ, in 359 of 9,129 cases. |
| Destroy a frame that the controller reads slowly, if two bit times have fast edges on every cable that carries it. | **One flip of FDF can turn an FD frame into a valid classic one**, since its slow samples may pass CRC-15. At a ratio of 2, that held for 2 of 400,000 random 12-byte frames. A bus without gates still has this weakness. |
| Destroy a frame that is shorter than any classic one, for 64 bits after a cable sticks and during its roll call. | At ratios of 5 and 8, such a frame could end before a roll call reached its sender. With one flip, a cut and a shut cable, nodes differed in 6 of 24,766 cases. |
| A node leads if its version fails in the data phase while one cable's is still right. | All flags end in the same bit time, so nobody named the cable. One repeated flip cost up to 120 frames in 9,000 bits, and now costs 3. |
| A right FD CRC on one cable names the other, even without an ACK. | If all receivers saw one repeated flip, 43 of a frame's bits cost 24 frames or more. One still does. |
| A cable that lacked the header, and is alone dominant in the data phase, is named. | Fast noise on a cut cable got both cables named. It cost up to 73 frames in a window, and nodes differed in 4 of 60 runs. With the rule it cost 13. |

Wrong guesses:

- **Ticks matter only in a data phase.** The model first divided only those bit times, even with `every_bit`. A circuit has ticks all the time, so the model hid the glitches of the second row. `every_bit` now divides every bit time, and leaving ticks out is one more short cut that is tested.
- **No one or two flips pass an FD frame's checks.** That is true of a receiver that knows the format and the rate. The third row is one that does not.
- **A cut cable is silent until the data phase.** It also carries the first bits of any rival beyond the cut. The last rule then still lost 35 frames.

## Searches

Every search of the gates also runs at ratios of 2, 4, 5 and 8, the third with musters. These are even samples, summed over the four ratios
(`KESTREL_WIRE_CASES=200000` for the first two, and 120000 for the others). Wherever nodes differ, the wire has recorded them as misled.

| faults | cases played | nodes differ |
| --- | --- | --- |
| one flip at either rate, any cut, any mix of shut cables | 583,509 | 0 |
| a glitch of one tick, any cut | all 288,000 | 0 |
| one flip, the sender's crash at any bit, any cut | 562,610 | 0 |
| a crash or a cut at any bit | 680,700 | 0 |
| two flips in the last two bits | 1,073,526 | 0 |
| two flips on one cable, with or without a cut of it | 1,226,058 | 0 |
| three or four flips on one cable, around the frame's end | 1,204,378 | 0 |
| a pulse on one cable | 540,266 | 0 |
| two flips near the end, on either or both cables | 596,794 | 0 |
| two flips on the only cable, which can split nodes with classic frames | 464,313 | 0 |
| one or two flips, and a cable that fails near the end | 561,576 | 318, about as often as with classic frames |

Climbs of 500 steps lost at most 5, 7 and 10 frames in a window at k = 1, 2 and 3, and 4, 9 and 10 with classic frames. Under random traffic beside one bad cable, nodes agreed
in all 4,500 runs. They lost at most 11 frames in a window, or 33 under dense noise and square waves. That 33 is over its test's limit of 30, at a ratio of 4 and a seed that only longer runs reach.
Classic frames pass the same limit in 200 seeds, with 38.

The short cuts equalled `every_bit` in 8,000 random runs, and the circuit equals the model over 12 million ticks. Of six faults that we put into the circuit's FD logic, that test found five.
It misses a lost check of the stuff count, which the CRC also covers. Classic frames, histories and disks are those of 0.5.0 in all 409 runs compared.

## An older gap that this showed

Blame fails for one flip that is the same in every attempt, if only the sender sees it and loses arbitration by it, or if every receiver sees it and none acknowledges.
The nodes that saw it flag last, so they take themselves for followers. With classic frames and one sender, this costs 26 or 27 frames in a row, where the proof's model `all`
allows 12 at k = 2. It held for 4 and 31 of one frame's bits. On Kestrel-9, whose other frames get the cable blamed, 25 such scenarios delayed attitude to 1.87 ms at most.
It is not cured, since a cure changes classic histories and needs campaigns of its own. The CRC rule above should carry over to the second kind.

## Cost

Instructions, by Valgrind's Cachegrind. The first table is five seconds of Kestrel-9 with `--in-process`, on 0.5.0 with and without the new `src/can` and `src/wire`, musters included.
The new code first cost 0.3 to 1.4% more. Early exits in the gates and the short cuts pay for most of that.

| scenario | 0.5.0, millions | with FD and musters |
| --- | --- | --- |
| no faults | 5,170 | 5,176 |
| `one-bus-edge.toml` | 5,765 | 5,716 |
| `storm.toml` | 6,015 | 6,000 |

| one undisturbed frame in `wire_speed`, with gates and guardians | instructions | over classic |
| --- | --- | --- |
| classic, 8 bytes | 3,204 | |
| FD, 12 bytes | 2,991 | 0.93 |
| FD, 32 bytes | 3,475 | 1.08 |
| FD, 64 bytes | 3,868 | 1.21 |

A disturbed frame is stepped tick by tick, so its cost grows with its bits. The Cortex-M4 build has the same size as before.
With `FD = 1` the circuit takes about 2,200 LUTs and 540 flip-flops, against 1,600 and 360 (Yosys 0.69). We had guessed at 130 more flip-flops.
It still has no bit timing, and a device would have to restart its bit clock as error flags end.

## Through the simulator and its tools

| where | how it holds an FD frame | why |
| --- | --- | --- |
| The wire's reports and attempts | A stand-in, which `Output::whole` turns into a view until the output is cleared. | The wire's own structures stay small. |
| The ring of reports | The payload lies in a second ring behind it. | We had planned the next slot of the same ring, but every reader would then have had to skip it. |
| A node's commands, and recorded attempts | The head, and a `can::FdPart`. | Most of their users need only the identifier. |
| The record | A bit in the attempt's tag, and then the bytes past the eighth, once for both buses. | Records of classic vehicles are unchanged. |

An attempt's waveform has one sample in each bit time. So a VCD draws the frame's own bits for as long as they agree with those samples, and then the samples.
Sigrok lost its place in our first VCD. We suspected the change of rate, but the cause was its own handling of remote frames, and it also takes a 16-byte frame's CRC for 21 bits.

Campaigns draw FD vehicles at four fifths of the classic load. At the full load, 29 of 300 were too much for one bus, against 3 classic ones.
