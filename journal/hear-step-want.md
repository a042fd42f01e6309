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
The duties are still told of each step, in 16 calls. All of those are made in `node.cpp`, between the other layers' steps and never inside one.
One virtual call is left, by which a cross-link takes an ask off the bus before the mailboxes are loaded.

The computer's jobs went to `log/archivist`, `group/recovery`, `group/turns` and `group/presence`, and the rinse's conditions to `group/rinse.hpp`.

## What it cost

FIGURES

The files together are longer than before, since each new class has a header and a constructor.

## What went wrong

- The first version emptied the mailboxes before the outbox was cleared, and so reported `unknown` for a message that had never been loaded. `compare_histories.py` found that at its 33rd seed, and nothing else after it.
- GCC ignores `noinline` on the definition of a template's member once the class has been instantiated. `flatten` then inlined the refill into every copy of the steps, and the core took 400 s to compile. The attributes are on the declarations.
- `Heard` by value, and an `optional` to share one function between frames and errors, cost a sensor's frame 60 instructions and 136 bytes of stack on a Cortex-M4.
- The calls between layers put a computer's longest reply at 7,188 instructions, over its budget of 7,000. `Frontier::stored` searched nine positions twice in that step, and now keeps the highest: 170 fewer. Two values that are needed only without a log or a membership are now worked out only then: 60 fewer.
