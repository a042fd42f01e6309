# restart-stalls-outcomes-and-refuses

**Found by** the acceptance runs (a model that did not write the code).

**How it showed.** A second after a restart of the group, `streams-1000` refused about 780 messages.

**Cause.** A few entries of the ended era were on f disks, and their outcomes waited for a refill that had only lulls. Receipts
were freed only from the oldest, so one open receipt filled its stream's book.

**Fix.** Up to 128 such entries press at once. A receipt is freed as soon as it is told.

**Test.** `test_open_outcomes.py`: `test_outcomes_of_an_ended_era_do_not_wait_for_a_lull`, and
`OpenReceipt.OfAnEndedEraTakesOnlyItsOwnRoom`.
