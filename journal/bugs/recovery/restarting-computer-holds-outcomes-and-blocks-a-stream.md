# restarting-computer-holds-outcomes-and-blocks-a-stream

**Found by** a test of the core's order and membership (a model that did not write the code).

**How it showed.** After a restart of the group, with one computer dead and another restarting every 200 ms, every message of a
healthy sensor was refused.

**Cause.** Every view began the 200 ms wait for absent computers anew, so the old messages never ended `unknown`, and their
receipts held the stream's room.

**Fix.** That wait ends 600 ms after the node first meets the era, at the latest. Told receipts are freed at once.

**Test.** `test_open_outcomes.py`: `test_a_computer_that_keeps_restarting_does_not_put_an_unknown_off_for_good`.
