# one-full-disk-during-swaps-loses-accepted

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** With one full disk, and the disks replaced 3 s apart, 3,101 accepted messages were lost.

**Cause.** Of two needs with as many copies the newer went first, so the full disk's fresh holes kept the oldest entries waiting.
Its announcements also took the spare time.

**Fix.** The older goes first. See also [the announcements](full-disk-floods-the-bus.md).

**Test.** `test_refill_pace.py`, the plan in which a disk is full.
