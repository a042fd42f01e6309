# refill-presses-for-debts-that-it-does-not-owe

**Found by** the campaign: 414 of 20,000 runs from seed 81000000 failed, against 280 on 0.4.0. In 121 that 0.4.0 passes, a deadline or a message was lost in a run whose refill pressed.

| cause | fix |
| --- | --- |
| A computer waited up to 170 ms for its snapshot behind a refill. What it missed, up to 90,000 bit times, then counted as debt. | It gets one at once. |
| A holder that had dropped out stayed uncounted after its return, so the refill pressed as for last copies. | Its return calls a census. |
| A computer that had been away owed the spare time of its absence, with no credit for the pages of that time. | The census credits them. |
| A page from the middle of a need was not struck off, and went again. | It splits the need. |
| A server that had been paused finished a page that another had taken over. | It drops it. |
| A blank disk was dated from its computer's first join, if no census had ended since. | It is dated from its own return. |
| While data waited, the debt grew at a share that the bus did not have. | It grows by no more than transfers have taken. |

**Result.** 48 of the 121 still failed. With the round's other fixes 354 of the 20,000 did, and 340 after [the refill's stages](plain-swaps-outrun-the-refill.md#stages-and-a-false-credit).
That is still 60 more than on 0.4.0. Of the 354, 0.4.0 passes 164: in 88 a refill pressed and data was late, in 60 of those with three or more swaps.
Of 6,000 fresh seeds from 97000000, 95 fail, against 106 at cb807c0b and 72 on 0.4.0.

**Cost.** More snapshots and censuses in a refill.

**Tried.** Paying only what exceeds the usual debt spares five more of the 121, but Kestrel-9 was then 84,000 bit times behind as four disks went. No lead while a holder is away spares three, and three more plans of swaps lose data.

**Left until [the refill was replaced](../../pulling-refill.md).** The rest is real debt, or the lead while a holder is away. The refill cannot know that the next swap will be late, so swaps a tenth slower than the limit still cost bulk its deadline: test_refill_deadlines.py.

**Tests,** in test_refill_pace.py: `test_a_second_fault_in_a_refill_costs_no_deadline`, `test_a_refill_presses_for_no_debt_that_it_does_not_owe`. The split of a need has no test of its own.
