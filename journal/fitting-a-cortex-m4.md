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

## What failed, and what is left

- `-O2` for the outbox and codec too gained 80 instructions for 1,500 bytes.
- Loading a frame first and searching it afterwards would meet 3,300 here, but only because the simulator applies both commands at once. Not built.
- 16 kB of RAM would take a shorter chain, and receipts for less than a second. 40 kB of flash would take a plan without other nodes' queues and
  rates (12 kB for all streams), and a sensor that cannot fetch. Neither was built.
- A computer's longest steps write a page or a snapshot whole, and cannot be pre-empted. A step that ends a beat can take 12,000 to its reply.
