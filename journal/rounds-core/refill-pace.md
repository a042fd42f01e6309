# The pace of a refill

**Problem.** `station` still lost up to 37 accepted messages in `disk_swaps`. Its refill had 11.8% of each bus, where the test
assumes what would be 14.9% at our cost for an entry.

## What the interface allows

Let T be the time in which the spare capacity could copy the log. There are two readings.

- **Whole disks.** At most f are lost at once, and each counts until T has passed. All 2f+1 then take 2T to go, and an entry needs
  one copy in that time. Half the pace is enough.
- **Entries, fewest copies first.** Disks may go faster, as long as no entry would have lost its last copy. This needs the whole pace.
  `disk_swaps`, `disk-refill-48` and `kestrel check` read it so, and so do we. The test asks for 60 to 85% of its yardstick.

"Spare" has three yardsticks: the idle time that a run measures; what is left if the protocol adds a quarter (`tests/outside`);
and what the application leaves, which no protocol has.

Seconds to copy one second of log, from the restart on, with random payloads. The first two columns are measured, on one seed.

| | before the last change | now | measured idle time | a quarter added | application alone |
| --- | --- | --- | --- | --- | --- |
| Kestrel-9 | 1.54 | 1.18 | 2.42 | 1.99 | 0.91 |
| hot-senders | 1.99 | 1.36 | 5.09 | 2.06 | 0.92 |
| loop-rates | 1.95 | 1.37 | 4.19 | 2.07 | 0.92 |
| streams-1000 | 1.94 | 1.22 | 5.07 | 2.07 | 0.92 |
| cubesat | 1.19 | 1.13 | 1.32 | 1.86 | 0.88 |
| station | 1.99 | 1.66 | 3.06 | 1.92 | 0.89 |
| 48 nodes, only urgent and prompt messages | 2.33 | 2.33 | 1.97 | 1.89 | 0.89 |

## Changes

| | effect |
| --- | --- |
| Prompt names that would overflow the accept go in a list, just before the round. | `station`: 480 rounds a second to 404, two points of load |
| A list may begin in any block of names at equal cost. It used to pay for every prompt stream that it did not name. | 1.4 points on `small-frames`, 0.7 on `streams-1000` |
| A stream gets one stamp more if its stamps and its laps would come round together. | `station` with constant payloads: 97.4% to 93.1% |
| Thrift lasts to the end. It had stopped with 200 ms of log left, since "slow" was an average from the start. | the table's first two columns |
| The objection outranks prompt data, so a list is unopposed after one more frame. | Lists no longer stall while a computer restarts. |
| Only an inventory that a sender may be waiting for goes ahead of data. | 2.5 ms less for each restart on `station` |

| worked out and not built | gain | why not |
| --- | --- | --- |
| Two more bytes of names in a 29-bit accept | about as much as the lists | 22 µs more in an urgent round |
| A Rice code for a page's streams, and fuller pages | 3% | |
| Thrift for prompt classes | `station` to about 1.1 | A list, an objection and a change of leader add up to 9.9 ms of a 10 ms deadline. |

**Wrong guesses.** Keeping the thrift of a merely slow refill to its end made 9 of 200 runs of `unknown-at-shutdown` miss a deadline.
Sending an inventory ahead of data whenever another's was unknown fed on itself, since the answers starved: 2.4% of a full bus.

## A bus of prompt messages

With 48 nodes and only urgent and prompt messages, a bus is idle for 12.7% of the time and the refill had 12.0%: 2.8 s for a second of log,
against 2.55 s by the idle time and 2.0 s by the test. Names and heads take 15% of a page, so no format closes that gap.

| option | `disk_swaps` runs that lose data | that miss a deadline or flag one |
| --- | --- | --- |
| before | 7 of 12 | 3 |
| Thrift for prompt classes, through lists | 0 of 12 | 10: a list and a change of leader do not fit in 10 ms |
| **The same without lists, and only while more than f disks lack entries** | 0 of 18, measured with a narrower trigger | 3 |

The price is that a node which loses a bus in those moments is late. Durability holds always, and Timeliness only within the bound, so it gives way.

## Questions that starved the refill

Senders whose outcomes waited for a refill asked for them again every few milliseconds, and questions outrank the refill. So
the answer never came, and the messages ended `unknown`: in 6 of 12 seeds of `questions-starve-the-refill`. After a lap in which
no computer knows, a sender now rests for two sync periods, since no answer can change sooner than a sync. Then none of the 12 does.

## Last copies first

`cubesat.crashes.41004` lost 38 accepted messages. We had guessed that fresh gaps took the refill's time. A print of every page showed
otherwise: a restarted computer sent entries that had two copies as if they had one, and its lower seat won the bus. It lacked the inventory of the
full disk, which waited behind a page that those very frames kept off the bus. Inventories now have a lane of their own, nobody refills
without them, and a page is dropped for a scarcer one.

## Outcomes in heavy noise

With a quarter of all frames lost, `streams-1000` ended up to 499 messages `unknown`. Asks took half of the bus: every error
looked like a missed round to some node whose window had just begun, and nodes asked for ever for rounds that nobody kept.

| change | seeds with an `unknown` |
| --- | --- |
| Questions go ahead of data once one is unanswered. | 6 of 6, and it starved data in `questions-starve-the-refill` |
| Too many errors count for two windows, and a node that is long stuck rests between asks. | 1 of 6 |
| **And questions go ahead only before a stop, and cover 1,024 positions each.** | 0 of 14 |

After 1.8 s of failing disks, senders needed over 260 ms to find the positions of their folded receipts, and a stop came first. The pages
carried payloads, which only an excluded sender needs. Without them it takes 80 ms.
