# restarts-beside-a-dead-computer, replay-stays-provisional and state-waits-for-a-computer

**Found by** model testers at 03a5c694.

**How it showed.** After 400 restarts beside a dead computer, swaps at the promised pace lost 444 accepted messages. After one, replays stayed provisional and no replica came into step.

**Cause.** Only all computers together could close the hole after an era.

**Fix.** The computers that the founding heard [end the era](../../ending-an-era.md). The invariant: after a restart within the limits, the last era has a known end.

**Tests.** `test_restarts_beside_a_dead_computer_do_not_slow_its_refill`, `test_a_replay_becomes_final_although_a_computer_never_returns`, `test_replicas_come_into_step_although_a_computer_never_returns` and `jury_test.cpp`.
