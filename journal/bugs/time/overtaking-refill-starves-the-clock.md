# overtaking-refill-starves-the-clock

**Found by** a tester of the fixes for 0.5.0 (a model). The refill's third rank caused it.

**How it shows.** Five of seven disks are replaced within half a second. Urgent messages that take 1.8 of 4 ms are then flagged `late`, and `clock_error` is none.

**Cause.** A refill of last copies overtakes all but urgent data, and so the markers and readings too. None passed for over 140 ms, which is the lease at 500 kbit/s.
Kestrel-9 has no such rank.

| considered | why not |
| --- | --- |
| Stop overtaking when a lease is nearly over. | All the prompt data that has waited goes before the marker, and takes its time from the last copies. |
| Rank markers and readings above the refill. | They would then go before prompt data too, always, on every vehicle that needs under 80% of the channel. |
| A second identifier for an overdue reading, beside the overtaking ask's. | This is the fix to build. It moves the identifiers of those vehicles, and came too late to be tested. |

Identifiers that are free, and so would move none, outrank the vouches. Sharing the ask's would add to every reply, which is within 1% of its limit.

The third rank stayed in 0.5.0, since it kept accepted messages, and `late` means only "not provably on time".

**Fix.** No refill outranks the clock any more: see [pulling-refill](../../pulling-refill.md).

**Test.** `test_a_refill_of_last_copies_leaves_the_clocks_their_bound`.
