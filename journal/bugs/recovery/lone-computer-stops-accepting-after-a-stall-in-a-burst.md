# lone-computer-stops-accepting-after-a-stall-in-a-burst

**Found by** two testers (models that wrote none of the code).

**How it showed.** A vehicle's only computer stalled for 4 ms in a burst. Nothing was accepted for over a second, and then the group restarted.

**Cause.** It gave up its membership and kept its vote, so it confirmed messages that it did not deliver. It stores those only once another disk has them, and there is none.

**Fix.** A lone computer stays a member. Its log is the only one that can be confirmed, so it cannot have missed anything.

**Test.** `test_a_lone_computer_that_stalls_in_a_burst_goes_on_accepting`.

**Input.** `shared/bugs/lone-computer-stops-all-messages-for-seconds`.

**The rest.** That input still had no accept for 2 s, and for 1.6 s without the pause. A burst counts attempts, and once the sensors are hushed only the computer makes any. It rested for up to 33 frames after each,
to leave the burst to others. After 128 errors in a row a lone computer now rests for one frame, since it has nobody to share with and nothing to miss while it is bus-off.
The test is `test_a_pause_in_a_long_burst_stops_a_lone_computer_for_under_two_seconds`.
