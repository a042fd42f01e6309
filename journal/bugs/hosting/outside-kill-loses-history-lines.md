# outside-kill-loses-history-lines: a killed program took its last lines with it

**Found by** a follow-up of leads in the core (a model that did not write the code), at 59ef98c9.

**How it showed.** The program had logged positions up to 108, and the history ended at 105.

**Cause.** A turn's lines stayed in the node's own memory until the turn ended.

**Fix.** Before each callback, and at a failed check, the node hands the bus a piece with its new lines, in shared memory or on its socket.
The bus reads them all before it drops a node, and dates the crash 1 ns after the last, since faults go first in an instant.

**Cost.** Over a socket, a program makes one more send for each callback that has a line. Its deliveries are recorded one by one, so lines
of one instant may interleave differently with other nodes'.

**Wrong turn.** The first version recorded a whole batch before its first `on_deliver`. In 144 of 176 kills the history then had up to 16
deliveries that the program never got. Batches are now split, unless the program overrides `on_entries`.

**Test.** `test_dying_programs.py`: `test_the_history_has_all_that_a_dying_program_was_told`.
