# ended-eras-hold-up-present-outcomes (open)

**Found by** the harsh run `stalled-leaders`, with seed 4. A model traced it, as what was left of K45.

**How it showed.** After 204 restarts of the group, a message of the last era ended as `unknown` at the run's end. Its sender had been a member again for a second, and spent that on outcomes from the first eras.
Plain crashes do the same: 80 restarts that are 36 ms apart, and then a cut of the sender.

**Cause.** `Inquiry::settle_era` surveys only the era of the oldest open outcome, and waits for an announcement and a sync before the next survey even if that era is settled.
`Inquiry::poll` searches from the oldest too. So eras that end faster than they are settled pile up, and `Node::stop` gives up whatever is left.

**What is left.** A sender now [remembers at most eight eras](../durability/accept-beyond-a-hole-at-an-eras-edge.md), which by our reading is why those inputs pass: with three computers the last outcome takes 0.22 s, even after 240 restarts, and 0.57 s at 125 kbit/s.
But a survey takes longer with more computers. At 125 kbit/s and after 14 restarts, 7 of 8 runs of nine computers fail, and 1 of 5 of five computers.

**Cure to try.** Search the present era first. To begin each survey at once would save only the wait between them.

**K45's own trigger,** of babbles, pauses and cuts in turn, is [cured](../membership/babble-stalls-the-group.md). None of 40 further seeds broke a promise.

**Tests.** `test_ended_eras_hold_up_no_outcome_among_nine_computers_on_a_slow_bus` is expected to fail. `test_outcomes_of_many_ended_eras_do_not_hold_up_those_of_the_present_one` and `test_babbles_pauses_and_cuts_in_turn_cause_no_later_restart` pass.
