# lone-computer-removes-its-peer-late

Found by a tester, a model that did not write the code.

With one computer and one busy sensor, the crashed sensor was removed after 21.4 ms, against 20. The fix of
lone-computer-never-removes-its-last-peer is incomplete: `Line::alone()` holds only after a stall, and the beats missed meanwhile are not
all made up. 0.4.0 fails too.

Test: `test_a_lone_computer_removes_its_busy_peer_in_time` in tests/system/membership/test_stuck_logs.py.

Fix: a computer that is alone makes up as many missed beats as a removal takes. Every member has given it up by then, so it costs none
its place.
