# one-cut-stand-in-silences-its-whole-segment

**Found by** a tester (a model that did not write the code), at 54b18277. Its input is `shared/bugs/one-cut-stand-in-silences-its-whole-segment`.

**How it showed.** With one stand-in cut off, the readings of all others stopped 256 frames later.

**Cause.** No client of a segment was read while any device's queue was full.

**Fix.** A device that has sent nothing for 100 ms holds nobody back. Its frames give way to newer ones, as a simulated device's do, and the run counts them.

**Cost.** Such a device no longer sends its whole backlog when it returns.

**Test.** `test_a_stand_in_that_is_cut_off_does_not_silence_its_neighbours`.
