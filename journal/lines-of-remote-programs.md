# The history lines of remote programs

**Problem.** A program must be told nothing that the history lacks. So over TCP it sent its lines before each callback, and waited for a receipt.
With a C++ program at every node of Kestrel-9, on three machines 100 µs apart, a study measured 0.14 times real time, against 0.42 to 0.69 for generated traffic.

| option | verdict |
| --- | --- |
| No receipts | The study measured 0.52. But a connection that fails loses lines, although the machine lives. |
| Let the kernel hold the lines, with `MSG_MORE` | It sends them when a program dies, but not when its connection does. Each line still costs a system call. Not built. |
| **The launcher holds a copy** | Taken. A piece is copied to memory that the two share, and a turn's pieces go out in one write with its reply. |

If a turn is not finished, the bus asks the launcher for the pieces that it lacks, before it records the crash. Handing them over also closes the memory, in the same
atomic word that counts them, so a program that has outlived its connection ends at its next callback. If the launcher is lost too, the `crash` line says that lines
may be missing. The record stores that in a field that a crash did not use, so its format is unchanged. A turn with over 1 MiB of lines, and a program that has no launcher, still use receipts.

**Gain.** Three seconds of `mission.toml` with `--transport tcp`, over loopback, on one core of a busy machine. These are three runs of each in turns, and all had the same history.

| | waits (voluntary context switches) | wall seconds |
| --- | --- | --- |
| C++ programs, with receipts | 213,000 to 219,000 | 6.3, 7.1, 7.3 |
| C++ programs, with held lines | 62,000 | 4.1, 4.8, 4.8 |
| Generated traffic | 61,000 | 3.1, 3.1, 3.5 |

So programs now take no more round trips than generated traffic. It was not measured again with real delays.

**Cost.** When a program dies in its turn, the bus waits for its launcher, for up to the 5 s after which it would give that launcher up.
