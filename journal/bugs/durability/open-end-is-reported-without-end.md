# open-end-is-reported-without-end

**Found by** a model tester at 03a5c694, as refill-takes-twice-as-long-with-two-eras-and-a-missing-computer.

**How it showed.** One of five computers stayed dead at the power cycle that lost another's disk. The refill took 15 s, where the spare capacity needed 8.8.

**Wrong guesses.** That the first era was sent twice, and that a jury would cure it. Beside a blank disk none can sit.

**Cause.** The new disk reported the last era's open end, which only the dead computer might fill. A report has no room for the end of such a gap in era 3,203, so it claimed to lack that era too. The holders offered that with an alarm, were corrected, and the gap was reported again: 500 reports a second.

**Fix.** In a group, such a gap is reported only if a computer that is present may hold it. One that returns calls for lists.

**Test.** `test_an_earlier_era_does_not_slow_a_refill_beside_a_dead_computer`.
