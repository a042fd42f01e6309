# second-babble-delivers-twice

**Found by** a tester of the wire (a model). It is older than this round's changes.

**How it showed.** A node without a guardian babbled its recent frames for 2 ms, again and again, and every member delivered an old message twice.

**Causes.** A count comes round after 40 frames, which is safe only if a frame is out of a babbler's reach after 32. But a babbled repeat makes its frame recent again, for the next babble.
The simulator also left a true frame out of a node's last 32 if a babble began during it, so after nine babbles it could repeat a frame that was too old.

**Fix.** A node that sees itself send data that it did not offer, as a stall ends, rinses as a joiner does, and holds its data meanwhile. The simulator records the true frame.
It still lets the last babbled frame renew itself: taking that away would have made the fault gentler.

**Cost.** Such a node's data waits for 32 empty frames. That is within the 20 ms in which it has no deadline, unless the bus is full.

**Not covered.** The simulator hides the other babbled frames from the stack, and does not count them as recent. A port must report every frame that its controller sends.

**Test.** `test_a_frame_that_one_babble_renews_is_void_in_the_next`. Of 500 drawn runs with repeated babbles, 128 broke Agreement, and none breaks a promise now.
