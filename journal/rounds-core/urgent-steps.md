# The length of an urgent step

**Problem.** Every published latency assumes a reply within 20 µs, which is 3,300 instructions on a 168 MHz Cortex-M4. By
`port/measure.py` on Kestrel-9, a sensor's accept took 11,800, and the leader's urgent data 59,400.

**Result: about half, and the limit is not met.** The rule was that no history changes, and that a sensor's flash and RAM do not
grow. `compare_waking` gave the same fingerprint before and after each commit, on 100 seeds, and across both on 600 more.

| most instructions, under faults too | before | after |
| --- | --- | --- |
| sensor: accept | 11,770 | 6,040 |
| sensor: urgent data, vote | 3,270, 2,950 | 3,110, 2,930 |
| sensor: commit | 13,780 | 11,180 |
| sensor: list | under 2,500 | 3,570 |
| computer: urgent data | 59,400 | 31,290 |
| computer: accept | 26,090 | 20,200 |
| computer: vote | 22,740 | 12,640 |
| computer: poll, life-sign | 32,710, 27,410 | 13,090, 13,280 |
| computer: timer | 64,910 | 53,670 |
| computer: joining | 1,239,400 | 150,500 |
| share of 168 MHz: sensor, leader | 12.2%, 54% | 11.3%, 41% |
| sensor: flash, RAM in bytes | 83,724, 32,756 | 83,364, 32,692 |

Five alternating runs of 10 s of `mission.toml` in one process took a median of 2.33 s of user time before, and 2.14 s after. The
ranges overlap, since the machine was busy, so the simulator's gain is not established.

## What was done

The gains come from profiles of the longest step. Other changes moved that step between measurements, so they are rough.

| change | gain | cost |
| --- | --- | --- |
| A list is decoded when it arrives, and the last four are kept. | about 2,000 an accept, and twice that at the leader | 288 bytes; the list's own step is longer |
| The arithmetic coder is inlined, with its interval in registers. | about 50 to 25 instructions a question | some flash |
| `pack` starts its search from the width that is left, and the leader reads its own ranks and not their code. | names 27,000 to 9,000, with the two above | |
| A batch finds its cells in one loop and hashes them in another. | about 120 to 55 a cell | a second path, for short messages |
| The detector times all members in one pass, and asks who is missing only of those that are late. | a review 20,000 to 8,000 | |
| The oldest waiting message is found once, and not for each request to join. | 810,000 at a cold start | |
| The fragility search counts stuff bits too, so a sensor links no `wire_length`. | 400 a long frame, and a 512-byte table | |
| Snapshots are written by fields, and not by bits. | 10,000 a snapshot | |
| The hold and turn timers are kept out of the running minimum. | up to 200 a frame | 20 on every step |
| `List` moves items, since the small C library's `memmove` goes backwards by the byte. | 8,000 in a commit with many relays | |
| The journal works out its reach once: it was 108 divisions of 64 bits. | 8,000 a sync | |
| Receipts ask the plan whose a stream is, in place of a bit set. | 256 bytes, which pay for the lists | 5 an entry |

## Wrong guesses

- That inlining `Batch::take` would do. It still took 44 instructions a cell, because each store of a byte makes the compiler
  load every pointer again. A leaf loop with local pointers takes 25.
- That a commit's entries would halve. Making one and moving its channel on went from about 325 instructions to 210. What is left is
  60-bit dates, the payload's mask and spilled registers.
- Keeping whole lists of 64 names cost 576 bytes, which broke the sensor's limit. No leader writes over 28, so a longer one is decoded
  again when it is named.
- `[[no_unique_address]]` on the learner's pages saved nothing.

## Why the rest needs other frames

A sensor's longest accept names 30 to 50 messages. Its floor is 1,400, its own names take 2,600, and the cells 1,700 to 2,900. The
batch's hash is a chain that begins with the urgent messages, so none of it can be done before they arrive.

The leader's 31,000 are 9,000 for names (three encodings and a decoding), 5,500 for choosing what is ripe, 2,900 for reading the batch
twice, 3,000 for each payload that it sends ahead on the other bus, and a long tail. Whether a message is ripe depends on the time
to the nanosecond, so a draft that was made earlier would sometimes differ.

None of these was built:

| option | estimate | why not |
| --- | --- | --- |
| A 32-bit path in the coder | 900 off a sensor, 3,000 off the leader | A second coder, and still over the limit. |
| The learner takes over the proposer's batch. | 2,700 off the leader | It must keep the batch of an earlier proposal until it has taken the new one. |
| Loading the commit before the deciding vote is delivered | a reply after about 2,000 | The other bus's frame would still wait for the whole step, so the figure would flatter. |
| A hash that is a sum, accepts that name only urgent streams and lists, and lists composed ahead | a sensor within the limit, the leader near 10,000 | It changes the frames and every history. |
| Doing slow work in slices of 1,000 | no step holds up another | One fragility search is 2,800, so that must be sliced too, and frames would leave later. |

The last two together are the way to 20 µs on a sensor. On a computer the floor of an urgent frame is already 3,000, so that also
needs a faster processor.
