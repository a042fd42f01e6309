# pool-elections-stop-work

**Found by** the pool's author, a model. It is K43 in the list of bugs that were admitted at 0.6.0.

**How it showed.** After an uneven cut, lost work took 22 to 27 s in 4 of 59 trials.

**Cause.** A server that was behind kept starting the other's election timer again.

**Fix.** It is held back, as [the entry on elections](../../pool-elections.md) describes. Those figures are from when the change was written, and it has still not run on real machines.

**Cost.** Each server's machine hears one more local copy of the replicated traffic.

**Test.** `test_pool_faults.py`: `test_a_server_that_has_stood_for_election_is_held_back`.
