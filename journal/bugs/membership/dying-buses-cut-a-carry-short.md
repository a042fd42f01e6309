# dying-buses-cut-a-carry-short

**Found by** `flickering-buses`, when another fix moved its frames. It had passed by chance: 12 of 20 other seeds restarted the group.

**How it showed.** With both buses dead for 0.6 ms in every 1.6, the group restarted without an excuse.

**Cause.** Until a majority stands, a computer waits only 1.5 ms for the others, however much of that an outage takes.

**Partly fixed.** One that is cut off after it has stood waits as long as for a carry. Of 40 seeds, 4 to 6 restart, where 24 did. Those are not traced, and the input's own seed, in `test_buses_that_die_every_two_ms_beside_a_babbler_restart_nothing`, is among them or not by chance.

**Rejected.** Waiting as long after any cut since the log last moved made `slow-restart` 2 ms worse. Holding data back while the log is in doubt left 18 of the 40.

**Cost.** A restart that cannot be avoided may begin up to four stalls later, while the buses keep dying.

**Test.** `test_computers_wait_for_each_other_to_stand_while_the_buses_keep_dying`.
