# pool-server-is-broken-after-a-power-loss

**Found by** dropping the unsynced writes of servers on separate machines.

**How it showed.** The servers started, but the pool never had a quorum again, or had lost one server without saying so.

**Cause.** The server syncs some of its Raft files and not others, and does not notice that they disagree.

**Fix.** After a power loss it starts empty, and the other servers or the submitters fill it. [The pool's entry](../../pool.md#questions-that-only-real-machines-can-answer) has the trials.

**Test.** `test_pool_faults.py`: `test_a_server_keeps_its_files_unless_a_power_loss_may_have_torn_them`.
