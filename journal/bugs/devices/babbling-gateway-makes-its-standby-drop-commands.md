# babbling-gateway-makes-its-standby-drop-commands

**Found by** a tester (a model that did not write the code), at 27b06d44.

**How it showed.** A babble of 35 to 60 ms by the active gateway lost 4 to 7 commands.

**Cause.** A babbler stays in the view. After `removal_ms` of silence on the segment, the standby concluded that it had lost its own link.

**Fix.** The core already follows each member's run of void frames. `Stack::babbles` shows that, and the standby counts no silence while the other gateway babbles.

**Cost.** One more call in the stack's interface, with which a sensor's flash is 71,559 bytes. Its budget went from 71,500 to 71,600. A standby with unheard commands wakes four times in each `removal_ms`.

**Test.** `test_the_commands_of_a_babble_are_inherited`.
