# kill-just-after-a-resume-gives-false-breaches

**Found by** a tester of the clients (a model), at 48a7129e.

**How it showed.** A node that was killed just after a resumed run's first view was taken for alive, and Recovery was called broken. Its `crash` stood before its `view`.

**Cause.** Such a crash is dated at the end of the node's last turn, and faults go before the lines of their nanosecond.

**Fix.** It is dated a nanosecond later. The checker's side is crash-at-a-resumed-first-view-breaks-recovery. **Cost.** None.

**Test.** `test_a_kill_just_after_a_nodes_turn_follows_that_turns_lines`.
