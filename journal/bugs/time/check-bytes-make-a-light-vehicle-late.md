# check-bytes-make-a-light-vehicle-late

**Found by** a tester of the fixes for 0.5.0 (a model). K11's check caused it.

**How it showed.** Eighteen sensors with two bytes each, on one tick, took 2.51 ms of their 2 without a fault. They had taken 1.91.

**Cause.** The plan had room for checks if the mean load was low. A tick's length was not looked at.

**Fix.** All that may be released together, with a frame that blocks it and its round of vouches, must fit in 85% of each deadline. The first rule left those two out, and twelve sensors of four bytes were still late.

**Cost.** Such vehicles have no check. Some that keep theirs still lose a proof.

**Test.** `test_many_short_messages_on_one_tick_are_on_time`. The vehicle of `Misread.AMajoritysBytesAreVoid…` has a deadline of 4 ms, so that it has room at every size.
