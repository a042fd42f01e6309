# k9-restart-loops-beat-a-proved-bound (K9)

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Twenty nodes outside the view kept restarting. Their 275 pleas held telemetry up for 80 ms, against a proved 73.

**Cause.** A frame that is under way when a node starts gives it no event, so it took the bus for idle and pleaded at once.

**Fix.** A starting node counts the bus as busy for one more frame. There are 34 pleas, and telemetry takes 63 ms. That also cures the hellos of computers with short lives: the worst of 120 such runs fell from 103 ms to 68, against a bound of 76.

**Cost.** One frame's time at a start on an idle bus.

**Test.** `test_proved_times.py`: `test_nodes_that_start_in_the_middle_of_a_frame_do_not_take_the_bus_for_idle`.
