# One stall invents a gap for a stopped device (open)

**Found by** a model tester of [gateways' doubts](../../gateway-doubts.md). It is a regression of 1cc799fa.

**How it showed.** The standby stalled for 800 ms, and a device was switched off meanwhile. Programs were told of 40 lost frames for none. The checker passed the run.

**Cause.** `Guesses::presume` compares the controller's one count with what the streams had due. Commands are in the count but not in the sum, and each stream adds slack, so a dead device passes for steady.

**To try.** Take the commands off the count, and presume no more frames in all than it leaves after the other's silences.

**Test.** `test_a_stall_beside_a_sound_gateway…`.
