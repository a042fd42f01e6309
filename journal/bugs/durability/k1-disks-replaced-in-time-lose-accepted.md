# k1-disks-replaced-in-time-lose-accepted (K1)

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** Kestrel-9's five disks, replaced from 1 s to 5.9 s, lost 509 accepted messages. Durability covers that from
5.83 s.

**Cause.** Durability counts on all of the spare time. Of 745 ms in that run, snapshots took 20, inventories and asks 18, and
short lulls 32. Pages that died with their senders took about 48 more. Pages are only 5% denser than plain frames.

**Fix.** First what costs no deadline: a page has checksums for its first quarters, which are kept if its sender dies, and a
computer that only leaves causes no census at once. That still left it about 50 ms behind. So `Pace` measures the spare time
against what has been copied, and the server sends parts as `rescue`, above the most patient data, when the debt is more than half
of what it could still make up. `Tally` tells a lost disk from one that was only away, for which nothing is paced. Any computer
that knows of a loss presses the census, since a first computer that flapped never finished one.

**Cost.** When all five go within one refill, about 250 bulk messages are refused and bulk takes 250 ms. That is so even at 6.25
s, where nothing was lost before, since the refill cannot know when the next disk goes. Bulk can lend about 16 ms without a missed
deadline: it takes 18% of the bus, and its backlog drains at 15%. One swap alone refuses nothing, but beside a node that flaps it
does. Of 2,000 campaign seeds from 102000000, 15 newly miss a slow deadline. The two ranks halve the refill's identifiers, and with
the checksums that slows it by 2%.

**Tried.**

- Predicting an entry's stream from the one before saves 0.6 of 7 bits on Kestrel-9, and loses on others. A fixed code by rate would save 1.3, or 13 ms. Neither is built.
- Paying the debt at once starved the lowest stream for up to 3 s. A sprint at the end refuses a third fewer.
- The plan's figure for the spare share was up to 4 points too high, so the share is measured.
- Counting a standstill as spare time, and a long absence as a lost disk, failed 41 more of the 2,000 seeds, with two faults of the ledger.

**Left until [the refill was replaced](../../pulling-refill.md).** Bulk's deadlines at the limit, which have an expected failure in that file. See plain-swaps-outrun-the-refill for the rest.

**Test.** `test_refill_pace.py`: `test_every_disk_is_replaced_at_no_cost_but_to_the_slowest_class` and
`test_the_start_of_a_page_outlives_its_sender`. `test_refill.py` and `disk-refill-48` have their first pace again.
