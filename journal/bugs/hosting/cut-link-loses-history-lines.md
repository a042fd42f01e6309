# cut-link-loses-history-lines

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How cut-link-loses-history-lines showed.** A remote program's link stopped carrying its bytes in mid-turn and was then closed. The program had been told of two deliveries that the history lacks.

**Cause.** A line was written to the socket before its callback ran, and nothing acknowledged it.

**Fix.** Over TCP a node waits for the bus to acknowledge each piece of its reply. If that acknowledgement is lost, the history has one line whose
callback never began, as after a kill at that instant. No exchange can rule out both, and the interface forbids only the lost line. Having the launcher
hand the lines in was weighed, and fails when it is cut off too.

**Cost.** A round trip before each callback of a remote program that has a new line.
`closed_loop` for 2 s over loopback went from about 1.95 s to 2.2 s (two runs each, on a busy machine).

**Test.** `test_the_history_has_what_a_program_was_told_behind_a_dead_link`. It used to search for a turn in which the program ran ahead of the bus, which can no
longer happen. It now cuts at each of four positions, and all four failed before the fix.
