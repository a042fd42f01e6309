# replay-starves-refill-and-loses-accepted

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** A program that replayed all the time halved the refill's pace, and 5,300 accepted messages were lost.

**Cause.** A replay's pages outrank the refill's.

**Fix.** During a refill a node asks for one page in 250,000 bit times. With many nodes that is still too much, and the rest is
made up as in [K1](k1-disks-replaced-in-time-lose-accepted.md).

**Cost.** Replays are slow until the refill ends.

**Test.** `test_refill_pace.py`: `test_replays_without_end_leave_the_refill_its_pace`.
