# standby-doubles-commands-that-it-missed-long-before

**Found by** a tester (a model that did not write the code), at f0c34f13. Its input is `shared/bugs/standby-doubles-commands-that-it-missed-long-before`.

**How it showed.** A standby that had once missed three steps, which all have the same bytes, wrote three too many at a takeover seconds later. The fix for gateways-lose-data-at-a-hand-over had brought this in.

**Cause.** Each frame struck off the oldest command with its bytes, so the list stayed three long. The checker matched in the same way.

**Fix.** A frame strikes off the first such command that was not overdue, and all before it. The checker goes by what the segment carried.

**Cost.** After a stall of the active gateway the standby may strike off too many commands with the same bytes. It then doubts those of one deadline.

**Test.** `test_steps_that_the_standby_missed_long_before_are_not_taken_twice`.
