# status-zero-while-last-copy-is-away

**Found by** a tester of the core (a model), at 48a7129e.

**How it showed.** A computer crashed while it refilled two others with the end of an earlier era. `status` showed 0 and 0, the operator replaced its disk,
and 4,748 accepted messages were lost.

**Cause.** A census counted a stretch without holders only where it was sure of entries. We knew of that blind spot and had put it in the manual, which was no fix.

**Fix.** While a computer is away, both figures are at least 1 if any stretch that may hold accepted messages has no holder and is not closed.

**Cost.** After a restart of the group without some computer, they stay at 1 until it returns, with its disk or a new one.

**Test.** `test_nothing_is_safe_while_the_end_of_an_earlier_era_may_be_on_an_absent_computer`.
