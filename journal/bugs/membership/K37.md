# K37 (open)

**Found by** campaigns.

**How it shows.** A computer sends a message and dies, while others are away, so that fewer than a majority have read that frame. The group then restarts, after up to
four stalls of questions. It is the commonest cause of the needless restarts that were traced, and takes two faults only with an even number of computers.

**Cause.** A carry needs each frame upheld by its sender or read alike by a majority: see carry-delivers-one-computers-misreading. The frame cannot be dropped
instead, since the dead and the absent may have confirmed it.

**Not fixed.** Counting sensors as readers, or half of an even number of computers, would carry it. Both let fewer than a majority's misreading be delivered, so neither was built.

`flickering-links` is another kind, in which rival carries are each cut. Its first 0.3 s restart needlessly in about 160 of 400 seeds, in 0.4.0 as now.

**Test.** `test_a_computer_that_dies_while_another_is_cut_off_restarts_nothing`, an expected failure.

**A second look.** Of six needless restarts that were shrunk, one is this kind. The sender's own vote cannot count as a reading, since it died before it vouched, so the choice stands: a restart, or a chance of wrong bytes.
The questions now end sooner ([K40](K40.md)). In two (92001132, 92002576), two of three computers forked while the third was joining or paused. A joiner could say that it has vouched for nothing since its snapshot, but that is
a new rule of safety, and was not built without its model. In three (92004380, 92001385, 81016516) a computer could hardly send, beside a fault of the other bus. Seeds 230200127, 230201182 and 230202418 no longer fail,
which may be only because frames have moved.

**Buses that flicker.** A tester killed both buses for 0.6 of every 1.6 ms, beside a babbler. Every node had been excluded within 70 ms, and after 240 the group restarted. The trace was
read, but shows no single cause, and no fix was tried. `test_buses_that_die_every_two_ms_beside_a_babbler_restart_nothing` passes by chance, and `test_buses_that_keep_dying_restart_nothing_on_any_seed` is the expected failure.
