# rebooting-computer-uses-up-the-eras

**Found by** testers, and listed as K40. It is what [flapping-computer-uses-up-all-eras](flapping-computer-uses-up-all-eras.md) left.

**How it showed.** Beside a blank disk, a computer with lives of 21 to 23 ms used 51 to 57 era numbers a second, and no group formed.

**Cause.** It restarted with the call's number on its disk. It could not tell whether that era had been founded, so it needed a higher call.

**Fix.** The caller knows. The computer *renews* its pledge, and the caller echoes that only if it has not founded, and has seen that computer follow this very call. 

That alone made it 800 numbers a second. A follower that had waited long made a higher call as soon as it saw enough backers, and so missed the founding and stayed blank. A flapping link
had used its 138 a second that way too. The follower now gives the caller time, so the group forms.

**Still open.** Each founding takes one number for each computer, of 2²³, and so does a call whose caller dies. Three computers that restart ten times a second use them up in three days.
Positions must fit the 53 bits of a JSON number, and an era has 2³⁰ of them. Fifteen years of such restarts are 2³² eras, so each could have only 2²¹ positions before it took the next number.
That would also lift the limit on [restarts without two of five computers](old-blank-and-missing-hide-a-skipped-era.md) 500-fold. It was not tried: the stored logs, their closings and the refill all take a position's era from its high bits, so it needs a new disk format.
No thriftier numbering will do in place of that: fifteen years of such restarts are 4.7 × 10⁹ eras, and even one number for each is 560 times as many as there are.

**Tests.** `test_a_computer_that_always_dies_as_it_records_a_call_uses_up_no_eras`, and the expected failure `test_era_numbers_last_for_a_mission_of_restarts`.
