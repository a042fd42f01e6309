# Fitting a Cortex-M4

**Problem.** A reply should take 7,000 instructions, for 50 µs at 168 MHz, and at best 3,300. A sensor should fit 64 kB of flash and 32 kB of RAM.
With `act()` counted into its step, the core took 10,300, and 57 kB of RAM.

**Roofline.** One search for two-flip escapes takes about 2,300 instructions, and one frame in a hundred needs a second. Taking the frame
and loading the reply are about 1,500. So while every frame is searched, the usual reply cannot be much under 3,800, nor the slowest under 6,000.

## Instructions

The most seen at `imu-a`, `fc-a` and `dh-a` by `port/measure.py`, with each change added to those above it.

| change | urgent data to the reply | a sensor's submit | a computer's submit |
| --- | --- | --- | --- |
| before | 9,001 | 9,417 | 10,254 |
| The stall's timer once, after the commands, and cached seats | −1,061 | −1,105 | −2,000 |
| Loops in place of `memmove`, unrolled finds and 64-bit counters | −298 | −476 | −598 |
| `-O2` and a larger sieve for the search, for 550 bytes | −440 | −902 | −860 |
| A vouch is loaded before the disk's work | −614 | 0 | +31 |
| The oldest due time is kept | −304 | 0 | −394 |
| after | 6,284 | 6,934 | 6,433 |

The first three left 600 campaign runs' counts as they were, and with all five the same 92 of 3,000 failed.
Writing bits by the byte cut a snapshot from 88,000 instructions to 38,000, and a refill's page from 250,000 to 85,000.

## A sensor's RAM

| change | bytes, by arithmetic |
| --- | --- |
| A link keeps 16 bits of its position | −6,100 |
| Half a computer's room. Senders stop at 128 unconfirmed frames, not 256. | −8,200 |
| The frames since an anchor are packed | −7,000 |
| They share the room of the page readers | −4,900 |
| Only the readers that it uses | −400 |
| measured | 56,516 became 29,892 |

With the first four the same 69 of 3,000 runs failed. Cutting the table of identifiers after the last in use saved 2.4 kB of flash.

## After the core had grown

Later rules took a sensor to 63.3 kB of flash, and a submit to 8,275 instructions. That submit makes three searches: its short form
is fragile, and so is its first salt. So the aim became that three searches fit.

| change, added to those above it | flash | three searches and their submit |
| --- | --- | --- |
| A payload is one word, and a frame's data is aligned. It came with the simulator's handlers. | +600 | about −230 |
| The table of identifiers has two bytes an entry, and the disks' frontier needs no sort | −4,600 | |
| The search copies whole words, clears a larger sieve without `memset`, and seeks no ending too early | with those | 7,473 |
| Endings are found before the loops, and counted without a call | | −190 |
| `-fno-section-anchors` | | −96 |
| `-O2` for the codec, eight bytes copied without a loop, and a member does not ask whether it may join | +400 | −58 |
| Endings by doubling stretches, in place of a bit at a time | | −235 |
| after | 60,100 | 6,894 |

The search gave the same answer as before for 20 million frames. It now takes about 1,750 instructions.
**The 7,000 is still no bound.** A computer that is refilling spends 3,500 around its searches, and took 7,117 for two at one commit.

At c65031c the most seen at `imu-a`, `imu-b`, `fc-a`, `fc-b` and `dh-a` was 5,897 from urgent data and 6,799 from a submit.
A sensor took 60,691 bytes of flash and 31,040 of RAM.

## The goals

| goal | try | result |
| --- | --- | --- |
| 3,300 instructions | The changes above. | A sensor's usual submit takes 3,200 to 3,400, and a computer's usual reply 4,000 to 4,300. Half is one search. |
| 16 kB of RAM | [A chain of a quarter the length](../experiments/cortex-m4) | 24.9 kB. 9 of 400 campaign runs failed, against 8. Not kept: it is far from the goal, and senders would stop at 32 unconfirmed frames. |
| 40 kB of flash | [A sensor that cannot fetch](../experiments/cortex-m4) | 54.1 kB, and outcomes are lost. The plan is 16 kB of that. Without other nodes' queues, rates and ticks it would be 5 kB less, by arithmetic. |

## The plan as a constant

With `-DKESTREL_CONSTANT_PLAN` the compiler folds the plan into the code. By itself, that takes 1.5 kB from a sensor's flash, and 2 to 6% from each step's instructions.
It stays a switch because the simulator must choose its plan at run time.

## What failed, and what is left

- `-O2` for the outbox gained nothing. For every file that a computer polls it gained under 100 instructions, for 11 kB.
- `-O3`, unrolled loops, plain comparisons of times in place of `<=>`, and masks in place of the search's range checks were no better, or worse.
- Loading a frame first and searching it afterwards would meet 3,300 here, but only because the simulator applies both commands at once. Not built.
- Loading a slow frame before a computer's other work would save it about 1,400. But that frame could then start ahead of a vouch. Not built.
- A computer's longest steps write a page or a snapshot whole, and cannot be pre-empted. A step that ends a beat can take 11,000 to its reply.

## Back inside the budget

The cures of 0.9.0 took a sensor to 77,247 bytes, against a budget of 76,100. The limits on instructions and on RAM were each within 1% too, so a gain in one could not be paid for in another.
Forty-eight more compiler flags were tried one at a time, on a build of one file.

| change, added to those above it | a sensor's flash | a computer's longest submit | its longest reply to urgent data |
| --- | --- | --- | --- |
| before | 77,247 | 10,552 | 6,905 |
| Nine flags that save 20 to 310 bytes each, and call frames of 64 bytes in place of 48, which cost 44 bytes of RAM | 76,119 | 10,598 | 7,003 |
| The transmitter walks only the mailboxes that it has not kept | 76,111 | 10,568 | 6,950 |
| A plain loop in place of seven copies of `std::count` | 75,767 | 10,487 | |

These lost:

- Moving each stream's deadline to the table of cadences would save 720 bytes, by arithmetic. It changes the fingerprint, and so every digest of every stored run.
- A seat that is a constant in a sensor's build saves 560 bytes, but needs a second build of every file.
- One copy of that loop, out of line, saves 80 bytes more, and costs 140 instructions. Sifting five syndromes before any branch costs 130.
- A filter before `Transmitter::has` cost 75 instructions, since the tag is usually there.
- No scheduling in the two files at `-O2`, and another value of `kLongAgo`, gained nothing.

Later cures took a sensor to 76,971 bytes and 33,012 of RAM, and a computer's submits past two of their ceilings. One set of flags could no longer serve both, but they lack different things.

| change | gain | cost |
| --- | --- | --- |
| A sensor's codec and search are compiled for size | 888 bytes of flash | Its longest submit takes 6,326 instructions in place of 5,794, of the 7,000 allowed. |
| A computer has four more files at `-O2` | 100 instructions of a submit, and 296 of a reply to urgent data | 11 kB of its flash |
