# late-first-view-freezes-a-late-nodes-clock

**Found by** a tester of the clients (a model), at 48a7129e.

**How it showed.** The buses were dead for the first 3 s, and a sensor restarted meanwhile. Once it had joined, its clock stood still for 2 s, no timer fired, and it flagged every delivery.

**Cause.** The simulator gave up waiting for a first view after 1 s, and from then on gave each node that started a battery clock that counted from that instant.
The computers counted from the view.

**Fix.** A battery clock that its node has never set counts from the first view, and before that there is none.

**Cost.** None. After so late a view, the history and the plant are still ahead of the nodes' clocks.

**Test.** `test_a_node_that_restarts_before_a_very_late_first_view_keeps_time`.
