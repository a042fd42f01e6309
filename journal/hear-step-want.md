# Hear, step, then want

## The problem

`Computer` extended `Node` through 25 virtual hooks, which `node.cpp` called from the middle of its own functions. A hook could lose the log under its caller.
The order of the hooks was part of the protocol and was written nowhere. Half of the commits to the core touched `node.cpp` (772 lines) or `computer.cpp` (658).

## Options

| option | verdict |
| --- | --- |
| The node handles a whole frame and returns one value, which the computer then reads. | Not built: it cannot keep histories. A beat is both a step of the log and a vouch. The computer must read the step before the vouch is counted, read the count before the stall ends, and write entries before they are delivered. A snapshot's last part replays hundreds of frames. |
| `Computer` holds the class `Node` itself. | Not built. Released firmware derives its stack from `core::Node`, so that name must stay a `Stack`. A computer would then carry a second timer, second marks and the sensor's whole path. |
| The same hooks, without `virtual`. | Not built. It moves no job and writes no order down. |
| Three layers that call none above them, and one template that takes them through five steps. The frame's value is filled in step by step. | Chosen. |

What `Node` held is now a `Follower` and a `Member`, which `Node`, `Computer` and `Tap` each hold beside their own duties. The questions that the node asked its computer are one value, `Consent`, and a wish to give the log up is a `Ruling`.
The duties are still told of each step, in 15 calls. All of those are made in `node.cpp`, between the other layers' steps and never inside one.
One virtual call is left, by which a cross-link takes an ask off the bus before the mailboxes are loaded.

The computer's jobs went to `log/archivist`, `group/recovery`, `group/turns` and `group/presence`, and the rinse's conditions to `group/rinse.hpp`.

## What it cost

| | before | after |
| --- | --- | --- |
| `node.cpp`, `computer.cpp` | 772 and 658 lines | about 400 each. `follower.cpp` has 370 and `member.cpp` 250. |
| instructions of Kestrel-9 in one process, untrained, by callgrind: 3 s without faults | 2,029.8 million | 2,002.9 million |
| the same for `scenarios/storm.toml` | 9,042 million | 8,970 million |
| a sensor's usual step for a data frame, on a Cortex-M4 | 1,729 instructions | 1,777 |
| a computer's longest reply to urgent data | 6,980 | 6,955 |
| a sensor's flash and RAM | 73,374 and 32,892 bytes | 73,642 and 32,976 |

No budget rose. Three small savings made the room: `Transmitter::cancel` skips its search for a tag that it cannot have (100 instructions of a computer's reply),
a loop replaces a sensor's only `memmove` (280 bytes), and `-fmerge-all-constants` lets equal tables share their flash.

The files together are longer than before, since each new class has a header and a constructor.

## What went wrong

- The first version emptied the mailboxes before the outbox was cleared, and so reported `unknown` for a message that had never been loaded. `compare_histories.py` found that at its 33rd seed, and nothing else after it.
- GCC ignores `noinline` on the definition of a template's member once the class has been instantiated. `flatten` then inlined the refill into every copy of the steps, and the core took 400 s to compile. The attributes are on the declarations.
- `Heard` by value, and an `optional` to share one function between frames and errors, cost a sensor's frame 60 instructions and 136 bytes of stack on a Cortex-M4.
- Passing that value to `look_for_log` by reference saves 64 bytes of flash, but keeps it out of registers for every frame: 2.4% of the simulator's instructions.
- The calls between layers put a computer's longest reply at 7,188 instructions, over its budget of 7,000. `Frontier::stored` searched nine positions twice in that step, and now keeps the highest: 170 fewer. Two values that are needed only without a log or a membership are now worked out only then: 60 fewer.

## The size of the core

`order/`, `group/`, `bus/` and the top of the core had 10,354 lines in 0.7.0, and the aim was a tenth fewer. They have 11,837, before counting what was moved elsewhere, so the aim is missed.
Assents, read-backs and the membership's cures added more than the layers saved. The floor for claims was not built, and waivers and dismissals remain.

A model that was new to the core was given five changes. From `docs/architecture.md` and the headers, it named the right file for each, as it then judged by reading the sources.
