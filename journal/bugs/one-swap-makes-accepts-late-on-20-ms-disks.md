# one-swap-makes-accepts-late-on-20-ms-disks

**Found by** a tester of the new refill (a model).

**How it showed.** With `disk_sync_ms = 20` and five computers, one replaced disk made accepts take over 50 ms in 8 of 50 drawn swaps. Before the refill had its new steering, none did.

**Cause.** Not traced. The tester read it as holders flushing for every page while they lack the blank disk's list.

**Fix.** **Open,** and a regression. The cure that followed from that reading did not help. The steering stays, since it keeps more data.

**Cost.** Late accepts.

**Test.** `test_one_swap_makes_no_accept_late_on_slow_disks`, a known failure.
