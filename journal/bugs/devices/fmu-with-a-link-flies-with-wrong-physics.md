# fmu-with-a-link-flies-with-wrong-physics

**Found by** a tester of the clients (a model), at 54b18277.

**How it showed.** An FMU whose table was a symbolic link flew with no thrust, and passed.

**Cause.** A link was unpacked as a file that holds its target's name.

**Fix.** Links are made, once every other member has been written.

**Cost.** None.

**Test.** `test_a_link_stays_a_link`.
