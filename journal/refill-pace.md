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

## Left

A vehicle with no class beyond the prompt ones gains nothing from thrift. It has 80 to 85% of the pace of its measured idle time:
enough for the first reading, and not for the second.

## Questions that starved the refill

Senders whose outcomes waited for a refill asked for them again every few milliseconds, and questions outrank the refill. So
the answer never came, and the messages ended `unknown`: in 6 of 12 seeds of `questions-starve-the-refill`. After a lap in which
no computer knows, a sender now rests for two sync periods, since no answer can change sooner than a sync. Then none of the 12 does.

## Still too slow beside crashes

`cubesat.crashes.41004` of `tests/outside` loses 38 accepted messages, with three computers and f = 1. These are the positions below
4,800 on each disk, from runs stopped early:

| ms | event | n0 | n1 | n2 |
| --- | --- | --- | --- | --- |
| 920 | n0's disk is emptied | none | all | all |
| 1,180 | | 0–719, from 4,213 | all | all |
| 1,780 | n1 has crashed twice | 0–2,111, from 3,829 | all | all |
| 2,190 | n1's disk went back to an old copy at 1,785 | lacks 2,448–2,639, 2,896–2,974, 3,253–3,444 | see below | all |

Then n2's disk is emptied. Stopping a run lets the refill go on for a moment, so the table overstates what had been copied: the
entries that were lost are 3,119 to 3,156. At that stop n1 held 0–1,752 and 2,064–3,828. Nothing was copied wrongly. n0's refill
ran at about 3,000 entries a second, with both buses 95% full, and had not ended 1.27 s after the disk was emptied, by when both
checkers count that disk as whole. Between 1,180 and 1,780 ms the end that works from the newest entries down gained only 384,
and the other 1,392. Our guess is that it served n1's fresh gaps, which have fewer copies. This is not fixed.
