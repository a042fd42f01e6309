# refill-steered-by-wrong-tables

**Found by** `experiments/refill/paced.py`, and traced by a model. It is what was left of K1.

**How it showed.** With every disk replaced as early as Durability allows, beside one repeating fault, 56 of 1,355 fresh plans lost accepted messages inside the limits.

**Cause.** The disk that lacked entries asked a named holder, by a table that needed a whole round of lists and took every page to have reached everybody. The traces showed:

- An ask that named an absent holder stopped the pages that were passing, and two timeouts followed. That holder was then not asked again for 30 ms or more.
- A table that had credited a page to a computer that was cut off stayed wrong until a round, which the budget withheld.
- Two askers with different tables took the pages from each other, and a computer with no table guessed.
- A holder that restarted waited for a round, and a lost blank notice left the bus idle for 35 ms.

**Fix.** The steering is replaced: see `log/copier.hpp`. A holder offers, and names the disks that it takes to lack the entries. Each disk corrects that from its own store, in one frame.
A report stops no pages, so it can be sent to a holder that may be away. The table needs no lists: a disk lacks nothing until it is known to. Rounds still do the census and close holes, and no report changes what they count.

**Wrong turns.**

- A holder took over whenever its table did not show the server to hold something older. Tables are often short, so two holders took turns. The server must be known to lack it.
- A holder that took over on silence was often the one that had been cut off, and won the bus back with a lower identifier. It now waits until it has heard another computer.
- Putting off a newcomer's round was wrong after a power cycle, when nobody has a table.
- Making data yield while the buses keep dying saved no plan, and refused messages after a long cut. It was taken out.

**Cost.** Offers and reports have 29 bits. A new era's first snapshots wait up to 24 ms while more than f disks are lost.

**Test.** `test_swaps_at_the_promised_pace_need_no_agreement_on_who_lacks_what`, each of whose cases lost data before; `swaps-short-log`; and `Reports.*`.

**It is not closed,** and [a later entry](../../refill-last-losses.md) goes on from here. 20 of 1,003 fresh plans still lose 1,283 messages. That is with the same day's changes to the gates and the core.
Both counts use `paced.py`'s plans, with each swap within 1% of the instant at which the checker stops counting a disk as lost. The seeds differ: from 30000 before, and from 50000 after.
`test_swaps_at_the_promised_pace_lose_nothing_beside_a_repeating_fault` stays an expected failure. Those 20 were not traced, but earlier builds' were:

- Computers that restart every 3 to 10 ms (9 of the 20). A life of u ms keeps only what came 5 ms before its end. The promise counts all of it, and two turns need 44% of the spare time, so lives under 9 ms leave too little.
  That shows no design can work only where both new disks have such lives. It is not shown for any of these plans.
- Short cuts beside slow software. A broken page costs about eight frames, because the parts after a gap are thrown away. Sending only the missing parts again was not tried.
- All swaps within about 40 ms, beside a restart of the group. Rinses, hellos and lists take most of one turn.

**Past the limit.** In `test_an_old_disk_is_refilled_although…` 3,740 entries of 101 bit times must pass in 2.38 s, which is 15.9% of the bus. That vehicle has 15% to spare before any rejoin,
and nothing is scarce, so no data may yield. It can keep its data only if the group stops for a while.
