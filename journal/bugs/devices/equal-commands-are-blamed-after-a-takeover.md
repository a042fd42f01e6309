# equal-commands-are-blamed-after-a-takeover

**Found by** a tester (a model that did not write the code), in a campaign on a pair of gateways.

**How it showed.** After one pause of 26 ms, the checker said that 111 commands had waited on an idle segment. The segment had carried each of them at once.

**Cause.** The checker gave each write to the oldest equal command. A takeover writes only the newest set point, so two older ones took the next two writes, and every later command was two writes behind.

**Fix.** Only a command that is told to be `written` keeps a write. Any other passes its write on to the equal commands that had been given by then.

**Test.** `test_the_checker_counts_no_write_for_an_equal_command_that_a_takeover_left_out`.
