# k2-full-channel-never-refills (K2)

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** On a channel with nothing to spare, disks replaced 3 s apart lost 1,878 accepted messages.

**Cause.** The refill and its census had only the lowest ranks.

**Fix.** Entries that are short of copies take one frame's time in eight above the most patient data, once the bus has been busy
for 200,000 bit times. A computer with a blank disk presses its census at once.

**Cost.** That data is refused by as much. A channel that more urgent data fills still starves it.

**Test.** `test_refill_pace.py`: `test_last_copies_are_rescued_on_a_channel_with_nothing_to_spare`.
