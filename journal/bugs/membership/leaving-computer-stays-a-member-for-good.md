# leaving-computer-stays-a-member-for-good

**Found by** a tester (a model that wrote none of the code).

**How it showed.** At 250 kbit/s, a computer that left while another rebooted never got out.

**Cause.** A leaver vouches reluctantly, so each beat ended in the second half of its time. The rebooted computer took it for the next, early, and so was one beat behind for good. It never vouched, and the leaver was always needed.
The tester's guess, that a spare yields for too long, was wrong.

**Fix.** A computer that sees two beats running pass before it has them due goes back by one.

**Test.** `test_a_computer_gets_out_that_leaves_while_another_reboots`.
