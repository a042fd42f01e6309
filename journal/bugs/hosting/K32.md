# K32: firmware traps at a program's mistake (no breach)

**Found by** its author, and listed as a limit of 0.4.0. Judged by a model that did not write the code.

**How K32 shows.** A wrong stream, name or size traps, as do `sense` and `actuate`.

**Why it stays.** The first three throw in the simulator, with a message, and end the node there too. Firmware has no exceptions, and a board has no simulated plant. A trap is a crash,
which the group survives. To go on would send bytes that the program did not mean. No sound call traps: a full queue refuses.
