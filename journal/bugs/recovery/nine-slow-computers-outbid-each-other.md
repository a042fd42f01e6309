# nine-slow-computers-outbid-each-other

**Found by** a model tester.

**How it showed.** After a power cycle, nine computers with two mailboxes and `reaction_us = 600` had no group for up to 15 s.

**Cause.** A caller owes eight echoes, which outrank its hello. The others missed that hello for so long that they took the caller for gone, and called a higher era.

**Fix.** The invariant: a timeout allows for the hardware. A hello may be late by a reaction and a frame for each computer, and a call lasts as much longer.
Gates with software so slow that two replies outlast a stall are refused: with `reaction_us = 5000` they were accepted, and then next to no message was.

**Wrong guess.** Taking an echo for a sign of its caller cured the case, but nine computers with one mailbox and `reaction_us = 1500` still formed no group.

**Still open.** Of 36 vehicles with 3 to 9 computers and reactions of 600 to 3,000 µs, nine still break a promise in a power cycle. Those have nine computers and 1,500 µs or more, or 3,000 µs.

**Tests.** `test_nine_slow_computers_start_again_after_a_power_cycle` and `test_gates_that_are_too_slow_for_any_group_are_refused`. `test_slow_software_with_one_mailbox_excludes_nobody_without_a_fault` is expected to fail.
