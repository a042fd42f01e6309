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
