# native-bound-beaten-by-mailboxes

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Under plain CAN an alarm took 0.35 ms against a proved 0.287, without a fault.

**Cause.** With all mailboxes full it took that of a frame on the wire, was loaded a reaction after its end, and let a second slow frame in. The analysis never looked at the mailboxes.

**Fix.** `with_reloads` counts one such gap in a busy period, and one for each full set of frames that can displace a frame of the level itself.

**Cost.** Bounds rise by a frame and a reaction where a sender has more streams than mailboxes.

**Test.** `test_proved_times.py`: `test_plain_can_counts_the_wait_for_a_mailbox`.

**What failed.** A gap for every frame of such a sender left Kestrel-9's bulk without a bound, and put attitude at 1.8 times what searches find. The gap needs the bus to be free of the level's other frames, so streams that are released together shorten it.
