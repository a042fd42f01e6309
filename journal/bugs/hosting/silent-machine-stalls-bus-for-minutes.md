# silent-machine-stalls-bus-for-minutes: a frozen launcher was waited for, node by node

**Found by** a test of the operator's tools (a model that did not write the code), at 59ef98c9.

**How it showed.** Bus time stood still for 251 s, and `status` hung.

**Cause.** Only nodes' turns had a limit. The bus then asked the frozen launcher for a restart, and waited 120 s without answering.

**Fix.** A remote launcher that answers no ping for 5 s is dropped with all its nodes. Stopped nodes are timed together. The time is counted
in the bus's own rounds, so a pause of the bus costs nobody. `status` is answered during a start, and `status` and `inject` give up on a
silent bus after 30 s.

**Cost.** A remote launcher that is stopped for 5 s loses its nodes, even if they run.

**Test.** `test_lost_links.py`: `test_a_frozen_machine_is_given_up_whole_and_comes_back_when_it_thaws` and
`test_status_names_a_node_that_is_slow_to_restart`.
