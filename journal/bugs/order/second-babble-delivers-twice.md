# second-babble-delivers-twice

**Found by** a tester of the wire (a model). It is older than the changes for 0.5.0.

**How it showed.** A node without a guardian babbled its recent frames for 2 ms, again and again, and every member delivered an old message twice.

**Causes.** A count comes round after 40 frames, which is safe only if a frame is out of a babbler's reach after 32. But a babbled repeat makes its frame recent again, for the next babble.
The simulator also left a true frame out of a node's last 32 if a babble began during it, so after nine babbles it could repeat a frame that was too old.

**Fix.** A node that sees itself send data that it did not offer, as a stall ends, rinses as a joiner does, and holds its data meanwhile. The simulator records the true frame.
It still lets the last babbled frame renew itself: taking that away would have made the fault gentler.

**Cost.** Such a node's data waits for 32 empty frames. That is within the 20 ms in which it has no deadline, unless the bus is full.

**Not covered.** The simulator hides the other babbled frames from the stack, and does not count them as recent. A port must report every frame that its controller sends.

**Test.** `test_a_frame_that_one_babble_renews_is_void_in_the_next`. Of 500 drawn runs with repeated babbles, 128 broke Agreement, and none breaks a promise now.

## A babble that another stall cuts short

**Found by** a tester of that fix (a model).

**How it showed.** A pause or a second babble began during each babble, and every member delivered an old message again: 18 of 120 drawn runs with a pause.

**Causes.** Only the latest flush can be read, so the stack read the babbled frame before the flush, and did not take it for part of a stall.
A full queue of errors could also drop the report of a babbled frame that failed: 3 of 120 runs with noise too.

**Fix.** `bus/babble_watch.hpp` looks at all the events that have waited together. A flush among them starts a rinse if there was data that the node did not offer, or 16 errors.
None of 600 drawn runs fails now, and the frames of 300 runs with only pauses are as before.

**Cost.** 16 bytes of RAM. A node rinses after a stall with a flush and 16 errors, even if it did not babble.

**Other frames than data** need no rinse. This is from reading the code, and from 120 runs in which the babbler also restarts. Only a data frame's count relies on being out of reach.
An old request to join does not fit the view's digest, and an old goodbye removes only the babbler.

**Not covered.** With `rx_queue` under 16, a babbled frame's failure can still be dropped unnoticed. The core does not know that size.

**Test.** `test_a_babble_that_another_stall_cuts_short_delivers_nothing_twice`.
