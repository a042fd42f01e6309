# orderly-leave-of-a-gateway-loses-commands

**Found by** a tester (a model that did not write the code), at 27b06d44.

**How it showed.** 29 of 60 leaves of the active gateway lost a command for a device that sends nothing.

**Cause.** A leaver holds its readings back for longer than `removal_ms`, so the standby claims the segment. It then suspected a cut cable, and left out the commands that the leaver had dropped.

**Fix.** Three things rule the cut out: the other was heard to write after the claimed frame, the command was delivered together with the claim, or a view removes the other during the wait and all the unheard commands are recent.
I first also asked that no command had been kept waiting. That still lost 3 of 24, in which the leaver had stopped delivering a moment before the claim.
The view alone was my next mistake. A second tester (a model) cut the cable for 25 ms and let the gateway leave, and a device got five commands twice: `mended-cut-and-a-leave-or-crash-write-commands-twice`.

**Cost.** A command that comes just before a claim can act twice if the cable is cut, the active gateway fails during the claim, and the cut heals within that wait.

**Test.** `test_a_leaver_that_is_claimed_from_costs_no_command` and `test_a_mended_cut_doubles_no_command_although_the_active_gateway_goes`.
