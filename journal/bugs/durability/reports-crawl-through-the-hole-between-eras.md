# reports-crawl-through-the-hole-between-eras

**Found by** a model, in a trace of a plan of `experiments/refill/paced.py` that lost data.

**How it showed.** Offers and reports took 63 of a refill's 70 ms.

**Cause.** A report's length could be at most 2 million positions, or else whole eras. The hole before an era's first position can have hundreds of millions, and each step through it cost an offer and a report.

**Fix.** Long lengths are floating-point numbers, so a few reports cross any hole.

**Cost.** None is known.

**Test.** `Reports.CrossTheHoleBetweenTwoErasInAFewSteps`.
