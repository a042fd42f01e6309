# Programs in C

**Problem.** A trial as a new user (by a model) found no way to attach existing flight code. It is C, it has its own main loop, and it blocks. Kestrel offered only
callbacks, in C++ and Python. A C program had to repeat for one seed, and be as fast as a C++ one.

## Blocking calls over callbacks

The node's stack and the program must take turns, and never run at once. Each event costs one round trip between them.

| option | one round trip | verdict |
| --- | --- | --- |
| A second thread, with semaphores, on one core | 3,900 ns | Kestrel-9 has some 300,000 deliveries a second, so this alone would take longer than real time. |
| `swapcontext`, as in the prototype | 440 ns | It makes a system call for the signal mask. By that arithmetic it would add 0.13 s to the 0.4 s that a simulated second takes. |
| Boost.Context | 11 ns | In use. |

The prototype ran the *program* in the coroutine, through `kestrel_main(body)`, and never resumed it at the run's end. We run the *node* there. So `main` stays `main`,
a debugger shows the program's own stack, the program can write its results after the run, and no exception can meet a frame of C.

A sleeping program's events need a bound. Failing the program at the bound would punish one that only sends. Dropping the oldest would hide where the gap is. So the newest are
dropped, and one event counts them.

## Speed

`bench/c_speed.py` runs the same program in both languages at every node. The machine was busy, and ratios of medians ranged from 0.92 to 1.40 between
sittings, so it now takes the median of the ratios of neighbouring runs. That gives 1.02 to 1.05, and [the manual](../docs/speed.md#programs-in-c) has the table.
The C layer's share of `perf`'s samples on Kestrel-9 was steadier:

| change | share |
| --- | --- |
| The first version | 4.5% |
| Flatten the calls on both sides of the switch, and use initial-exec thread-local storage (not measured apart) | 3.2% |
| Link Boost.Context statically, which also spares users a library | 2.4% and 3.1% in two runs |

So C is not quite free. Handing a program its deliveries in batches would save the rest. But then the history of a program that dies would show messages that it never got, so we did not.

## The generated header

Constants for streams allow a `switch`, but go wrong silently when the vehicle file changes. One digest of the whole vehicle would catch that. It would also refuse
a resumed vehicle whose streams keep their old numbers, and force a build after each added stream. So the header lists each stream's name with a digest of its layout,
and the library renumbers the streams to match the program.

Names that clash as identifiers get a digest and not a count, since counts would swap two signals' meanings when a file is reordered.

**Checked.** 200 random layouts unpack and pack as in canmatrix, under the undefined-behaviour sanitizer. The headers of 20 imported DBC files compile without a warning.
A header of 2 streams takes 0.01 s to make. One of 2,000 streams with 16,000 signals takes 0.5 s, and 1.8 s to compile.

**Not built.** Threads that each block in vehicle time, as cFS has, and `kestrel.h` in firmware. Both need a scheduler of coroutines.
