# standby-delivers-an-old-reading-twice-at-takeover

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/standby-delivers-an-old-reading-twice-at-takeover`.

**How it showed.** After a short stall of the standby during the active gateway's reboot, a counter went 48, 49, 50, 49, 53.

**Cause.** After a stall the main buses' events come first. The standby took over at the view, and then took the old frames in its segment's queue for new ones.

**Fix.** A gateway that takes over first catches up: it decides what is undelivered only when a frame from after the view comes, or none has come for half a reaction.
Frames that arrived before a delivery which it has yet to hear are passed over, which also covers a queue that overflowed.
The checker compares the frame's time on the segment with that of the newest delivered one.

Random hand-overs then showed a second way: a stalled gateway submitted in the middle of its backlog, ahead of the view that relieved it. It now acts on deliveries from its wake-up, which follows the backlog.

**Cost.** The reading at a takeover comes half a reaction later.

**Test.** `test_a_standby_that_stalls_at_the_takeover_repeats_nothing`.
