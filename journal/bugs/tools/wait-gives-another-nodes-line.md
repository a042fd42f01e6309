# `wait_for` gave a line of another node (closed)

**Found by** a model tester, at 0.8.0.

**How it showed.** After a wait at the computers, a wait at a dead valve returned at once, with a computer's line. And `send` took no `bytearray`, infinity or NaN.

**Cause.** A wait keeps the lines that its node delivered before the run stopped. The next wait searched those, whatever node it named.

**Fix.** The invariant is that a wait sees only its own node's lines, and all of them after the last one that was looked at. A wait that names another node than the last first reads that node's lines from the history.
To drop the kept lines would miss what that node had delivered in the same millisecond.

**Cost.** About 20 ms of wall time for each change of node.

**Test.** `test_a_wait_gives_only_what_its_own_node_has_delivered`, in [`test_send.py`](../../../tests/system/ground/test_send.py).
