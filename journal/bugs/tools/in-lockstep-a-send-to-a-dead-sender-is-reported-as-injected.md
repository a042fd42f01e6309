# in-lockstep-a-send-to-a-dead-sender-is-reported-as-injected

**Found by** a model tester.

**How it showed.** In a fleet with `--lockstep`, `inject` said that a send was injected, and nothing ever said that its sender was dead.

**Cause.** The common moment lies ahead, so `inject` answers before the strike. A fleet's vehicles kept their misses to themselves.

**Fix.** The invariant is that *a fault without effect is told, wherever it flies*. A fleet's vehicle prints each such fault once, as a run does, with its own name.

**Cost.** A fleet whose scenario misses prints a line for each vehicle.

**Test.** `test_a_send_that_finds_its_sender_dead_is_told`.
