# two-brief-cuts-of-the-gateways-make-gaps-three-times-too-large

**Found by** a tester (a model that did not write the code), in 0.8.0.

**How it showed.** Both gateways were cut off briefly, and gaps counted 18 frames for 6.

**Cause.** Each counted everything since its own last delivery, including what the other had passed on since.

**Fix.** They tell each other when they went and came back, and the one that went last counts the time in which both were out. See [Counting each frame once](../../gateway-gaps.md).

**Cost.** Two more reports. A gateway that comes back alone waits up to 400 ms for the other. If that one has crashed, the count is still too high: the known issue `gaps-count-too-many`.

**Test.** `test_when_both_gateways_were_out_each_frame_is_counted_once`.
