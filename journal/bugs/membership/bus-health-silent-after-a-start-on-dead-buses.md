# bus-health-silent-after-a-start-on-dead-buses

**Found by** a tester of the clients (a model), at 48a7129e.

**How it showed.** A node that started with both buses dead was never told so, and silence means that both work.

**Cause.** The time from which silence counts was set only by a frame.

**Fix.** It is set at the start too.

**Cost.** A node that is powered on long before all others is told that neither bus works, and then that both do.

**Test.** `test_a_node_that_starts_in_silence_is_told_that_neither_bus_works`.
