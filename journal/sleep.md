# The simulator's speed on the chain core

*Measured on the prototype of the present core, which 4752f98 holds as `--protocol chain`. "Today" is [the rounds core](rounds-core/README.md).*

**The chain runs about twice as fast as today's core, and a third as fast as the roofline allows.** Its lazy waking cannot change a history.
Figures are for Kestrel-9 with `mission.toml`, on a busy machine where single runs differ twofold. They are medians.

## Roofline

|part|measured|ms a simulated second|
|---|---|---|
|Wire, one channel|half of two buses|2.4|
|48 bare listeners, 8,700 frames|6.5 ns a frame and node|2.7|
|Recording, checking, disk log|profile|11.8|
|156 real syncs|55 µs each|8.6|
|Handing over a turn|6.2 µs, at best 4.3|by turns|

|multiples of real time|turns a second|processes|one process|20 vehicles, 4 cores|
|---|---|---|---|---|
|Ceiling: the draft, one turn a frame|8,700|12.6|39|2.5|
|Ceiling: timed loads handed over in advance|5,900|16|39|3.2|
|Ceiling: the chain's present commands|10,600|11|39|2.2|
|Measured: `native`, no syncs|11,400|5.4|14||
|Measured: today's core, trained build|29,900|1.8|3.8|0.33|
|**Measured: chain, untrained**|**13,700**|**3.6**|**8.6**|**0.64**|

The ceilings are calculated. Where today's core gives 2.2, 5.4 and 0.41, expect 4.4, 12 and 0.8 (estimate). So **20 vehicles still need five or six cores.**
With a C++ program at every node, the chain takes about 55% of the old core's processor time, whether or not the programs react to deliveries.

## Waking that is right by construction

A stack is fed every event, but commands its controller only in `act()`, which returns a `Sleep`. The host calls `act()` when that ends or after a
submit, even under `--eager`. So a `Sleep` is an interrupt mask and not a forecast. A wrong one is a protocol bug, the same in every mode.

A `Wake` has four fields: a time, some topics, a count of frames on them, and a delay after the first. A `Sleep` has two of them, and a third that takes
over once the node's own frames are out. Without the delay and that third, turns rise by a third.

None of 5,900 seeds differed from `--eager` or had a late wake. Nor did 400 in which one `Sleep` in eight was random junk.
`WakeIndex`, `Interest`, repeats and slips can go with the old core: about 700 lines (estimate), against 380 new ones. The firmware's `Runner` does not call `act()` yet.

The protocol must:

- Keep its handlers free of commands. The chain already did.
- Leave others' errors, mismatches, its own removal and quiet syncs until its next wake: within 3 ms at a computer, and 21 ms elsewhere.
- Stay awake while it joins, leaves, fetches or rests.
- Trust that its guardian never holds a healthy urgent frame.
- Let a standby take over the beats up to 3 ms late. **The removal proof must count that.** Exact timers cost 1,900 turns.

In 12 missions the slowest removal rose from 15.1 to 16.1 ms. Of 3,000 campaign runs, 77 failed asleep and 70 awake.

## What each change gains alone

|change|gain|
|---|---|
|Sleeping|269,000 turns become 13,700. Six times less processor time with processes, and 27% less in one.|
|Of that: the third `Wake`; the delay; a refill that waits for an idle bus without polling|2,100; 1,900; 1,700 turns|
|Log files grow by 64 kB, so a sync writes no inode|100 µs become 46. About 7% in both modes. A killed node's file keeps an end mark and zeros.|
|The chain is compiled as one unit, with its hot path inlined|7% in one process|
|The trained build, if it is turned on|9% with processes, 6% in one|

## What failed

- No measurable gain: huge pages, long time slices, futexes, turning off AVX-512 or `rseq`, smaller rings, and hand-tuned delivery loops.
- Letting accepts and announced syncs wait for the next wake broke the 50 ms accept bound in 66 of 600 runs, against 16.

## What is left

A real turn costs 11.6 µs against the bare 6.2, probably from cold caches. The kernel takes nearly half the time.

|option|estimated gain with processes|
|---|---|
|Halve a listener's 350 instructions a frame|10%, and 20% in one process|
|Hand over life-signs and the rest of a burst in advance: 2,300 turns|10%, but a real kill must cancel them|
|Spares look once a tick, instead of loading, aborting and looking: 1,500 turns|7%, but a dead computer then delays delivery|

## Cortex-M4

By `port/measure.py --chain`, without the host's test of the `Sleep`. Today's documented figures are in brackets.

|Kestrel-9|sensor|computer|
|---|---|---|
|Flash|47 kB (110)|61 kB (200)|
|RAM|54 kB (32)|74 kB (102)|
|Instructions for an urgent frame, median|710|1,050|
|From it to the reply, at most, under faults|1,400 (3,200)|6,900 (84,700)|
|From a submit to its load, at most|8,000|7,900|
|Share of 168 MHz, without faults|4.5% (12)|7.7% (49)|

A 20 µs reaction allows 3,300 instructions, so it is still missed.
