# A sensor's flash

**Problem.** A Kestrel-9 sensor took 88.2 kB by `port/measure.py`, against a limit of 48 KB. `nm --size-sort` and
`addr2line` over every instruction gave 16 kB of plan tables, 4 kB of CRC and stuffing tables, and 68 kB of code. No
source file had over 7 kB of that code.

## What was taken out

The histories of `compare_waking --seeds 50` are the same before and after.

| change | saves | costs |
| --- | --- | --- |
| The identifier table holds 80 runs and an index of blocks, in place of 2,048 rows. | 7.4 kB | about 30 instructions a frame |
| Stuff bits are counted with shifts, in place of a table. | 2 kB | nothing |
| `List::erase_if` has a loop of its own, and two calls use `std::ranges`. libstdc++ unrolls the classic algorithms by hand, so that even `-Os` gets several copies of each predicate. | about 2.5 kB | nothing |
| The core's `interest` is not virtual. GCC keeps every virtual function of a class that is constructed, even with LTO. | 1.1 kB | a small subclass in `deploy` |
| `mix` is not inlined when optimising for size. | 1.7 kB | a call for each word hashed |

That leaves 73.3 kB, and a computer 129.8 kB of 147.4. The fingerprint still covers the identifiers row by row. Had it covered
the runs, every digest would have changed, and with it every history.

The first count of stuff bits without a table went a byte at a time, and made an urgent submit 6% longer. Three bytes at a time,
with the CRC taken from the same copy, is as quick as the table was.

## What was tried and left

| option | result |
| --- | --- |
| 24 sets of flags, among them `-Oz`, inlining limits, `-fipa-pta` and hard floats | The best saved 0.4 kB. The wrong guess was that `-Os` left a tenth to be had. |
| The plan as a compile-time constant in `Context`, `Pool` and `Batch` | Saves 1.6 kB, but firmware would no longer be the simulator's code. |
| No inlining of `Cell::date`, `sound`, `contains` or `Targets::has` | Each saves about 0.3 kB and adds a call on the urgent path. |
| No inlining of `low_bits` or `Arena::take` | Larger. |
| Times of 32 bits (compiled, not run) | Saves 8.6 kB. Every comparison would have to allow for wrapping. |
| A sensor that cannot fetch from the log (compiled, not run) | Saves 6.3 kB, but it could not fill a gap or learn its outcomes. |

All of these together would still leave over 55 kB. To reach 48 KB, a sensor must do less.

## RAM

Of 31.7 kB, the pool's 388 cells take 9.3, the ring behind a gap 6.2, the `Node` itself 4.9, the call stack 2.2, a batch's entries
1.9 and the receipts 1.8. Each follows from a window, a time limit or a batch size, so none can shrink without changing what the node does.
Once a gap that outgrew the ring was fetched in full, the ring lost a quarter, and 8,000 campaign runs failed no more often for it.
