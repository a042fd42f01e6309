# Users' programs in virtual time

**Problem.** A user's program must run deterministically, and must not undo lazy waking: a node that may answer
any delivery has to be woken at every commit.

The protocol runs inside the program's process, and the program only has callbacks. The other choice, a client
that talks to a node process, would double the hand-overs, and a crash would have to kill two processes at one
bit. An application says whether it `reacts`. Generated traffic does not, so its timer ticks even before it is a
member, and joining only sets a flag.

| run | wall time |
| --- | --- |
| the closed-loop vehicle, 20 s, generated traffic | 1.58 to 1.76 s |
| the same with its nine programs | 1.56 to 1.93 s |
| Kestrel-9, 10 s | 2.75 s |
| the same with one Python node that takes all 60,000 deliveries | 3.2 to 3.9 s |

These are from an early build on a busy machine. I expected `reacts = False` to be the faster Python run; in one
run of each, it was the slower, so the difference is below the noise there.

The library is shared and not static. Exporting the static libraries would have made users install our build
dependencies, and would have frozen a protocol version into each program.

**Cortex-M4.** Cross-compiling alone shows little, so the Arm build replays one node's recorded inputs in an
emulator and must load the same frames and deliver the same entries. That also checks the generated tables, and
gives instruction counts for real inputs. Leaving the computers' code out took a sensor from 67 to 51 KB of flash
when I first tried it; the protocol has grown since.

## In firmware

`Host::vehicle()` gave strings and vectors, and firmware had only the stack's `Listener`. A second set of heap-free queries would
have left existing programs unbuildable there. So one macro swaps the vehicle's text and list types for views of constant tables,
and expressions such as `vehicle().nodes[n].role == "imu"` compile either way. The example had to stop joining strings.

The firmware's `Runner` shares no code with the simulator's `Software`, which keeps bus time, jitter and the record. The emulated
comparison is what holds the two together. It does not cover the application's timer, which only a unit test does.
