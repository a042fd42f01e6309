# stalled-and-cut-off-gateway-writes-a-stale-command-last

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/stalled-and-cut-off-gateway-writes-a-stale-command-last`.

**How it showed.** A gateway woke after its removal, and wrote an old command after the standby's newer one.

**Cause.** It delivered that command from its queue, and nothing there showed the removal.

**Fix.** A delivery whose frames are old by their timestamps makes it read the segment's queue first. An old frame there makes it wait until the log has moved again.
I first let the old delivery alone do that. A campaign then lost a command that a burst had held up, with no stall.

**Cost.** After such a stall, commands wait for up to a beat.

**Test.** `test_a_gateway_that_was_cut_off_in_a_stall_writes_no_old_command`.
