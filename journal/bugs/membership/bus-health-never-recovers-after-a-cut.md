# bus-health-never-recovers-after-a-cut

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A node that knew of a failed bus, and was then cut off through the repair, believed for good that the bus was dead.

**Cause.** One period ran for all nodes. A frame on any segment raised the bit of a node that had not heard it, and the event went only to that segment.

**Fix.** Each node has its own 25 ms, which only frames that it keeps can advance, and which a silence starts again. Merely repeating the lost event would have
called a dead bus sound after every cut.

**Cost.** None. A repair is now told after 25 ms, and not after 25 to 50.

**Test.** `test_a_repair_while_the_node_is_cut_off_is_told_when_it_is_back`. `test_a_time_of_being_cut_off_repairs_no_bus` guards the other side.
