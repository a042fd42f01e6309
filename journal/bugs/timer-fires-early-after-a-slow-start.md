# timer-fires-early-after-a-slow-start (open)

**Found by** a tester of this round's fixes (a model). The fix of timer-never-fires-before-the-first-join caused it.

**How it shows.** The group starts 300 ms after power-on, and one node is cut off until after that. Its timer for 200 ms fires before it has joined, with `now` at 0.

**Why no fix is possible.** That node hears the same as one whose group started at once: nothing. In the one run its timer is due 200 ms after its start, and in the other it is not.
A second reader checked this. Whatever time T the node chooses to fire at, a group that starts after T makes it early, and never firing is the first bug. A timer counts
from its call, so it is early only if it was set before time 0. The simulator holds every timer until the first view, and nodes that are not cut off then got theirs on time.
A board has no such help, so in firmware every node can get one early in a start that takes over 100,000 bit times.

**Why the first fix stays.** A program can tell this case, since `now` is 0 and there is no `clock_error`, and can set the timer again. A watchdog that never fires cannot be mended by its program.
The changelog has the upgrade step.

**Test.** `test_a_timer_is_not_early_at_a_node_that_is_cut_off_through_a_slow_start`, expected to fail.
