# reading-whose-counter-has-come-round-is-dropped-untold

**Found by** a tester (a model that did not write the code), in 0.8.0.

**How it showed.** After an outage of 16 periods, a frame with a 4-bit counter was neither delivered nor in a gap.

**Cause.** A frame with the bytes of the last was taken for a retransmission, however late it came. The checker did the same.

**Fix.** Only a frame within `min_gap_ms` is dropped untold. A later one is counted in a gap. To deliver it would repeat a reading whenever an outage holds up a true retransmission.
The checker tells the two apart by the device's queue. It also no longer takes a reading for an older frame with the same counter that the gateway had missed.

**Cost.** A retransmission that is held up for a whole `min_gap_ms` makes a gap of 1.

**Test.** `test_a_frame_whose_counter_has_come_round_is_counted`.
