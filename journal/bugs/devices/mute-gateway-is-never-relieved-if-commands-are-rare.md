# mute-gateway-is-never-relieved-if-commands-are-rare

**Found by** a tester (a model that did not write the code), at 33d7a677, in the new [claims](../../gateway-claims.md).

**How it showed.** A gateway that could not write stayed active, and lost every command.

**Cause.** It forgot its missed chances to write when a command expired.

**Fix.** Only a frame that it sends clears them.

**Cost.** The first few rare commands are still lost.

**Test.** `test_a_mute_gateway_is_relieved_though_commands_and_readings_are_rare`.
