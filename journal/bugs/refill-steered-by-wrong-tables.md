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

**Test.** `test_swaps_at_the_promised_pace_lose_nothing_beside_a_repeating_fault`, `swaps-short-log`, and `Reports.*`.
