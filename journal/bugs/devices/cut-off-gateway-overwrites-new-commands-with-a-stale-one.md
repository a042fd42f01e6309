# cut-off-gateway-overwrites-new-commands-with-a-stale-one

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/cut-off-gateway-overwrites-new-commands-with-a-stale-one`.

**How it showed.** The second gateway, cut off as the first returned, answered each new set point with its old one, up to 137 times, and the wheel could be left with it.

**Cause.** A gateway that was alone in its last view took any other frame with a set point's identifier for a stale one. The checker judged each gateway by its own views.

**Fix.** A gateway that hears its set point overwritten restores it only once it knows that it is not the one that is cut off: at its next timely delivery, or if it still hears the group 500 ms later.
It no longer needs to be alone. The new check `command-stale` follows the positions of the commands that the segment carried.

The report suggested answering only a frame that equals an older command. For a valve that is told on, off, on, the new command is such a frame.

The new check at once found a leaver that stalled, and then wrote its last command after its heir's. It is told `excluded` only after its outcomes, so it now stands down as soon as its stack is no member.

**Cost.** A command that a stalled gateway's controller sends late stands until the next delivery, where it stood for one frame.

**Test.** `test_a_gateway_that_is_cut_off_does_not_answer_a_new_command_with_its_old_one`, `test_a_leaver_that_stalls_writes_nothing_after_its_heir` and `test_the_checker_sees_a_cut_off_gateway_answer_a_newer_command`.
