# slow-reader-hides-a-program-that-never-exits: a program that hung after the run passed

**Found by** a tester, a model that did not write the code, at 6bbe4ed3. The fix of `ctrl-z-at-the-end-blames-a-sound-program` had caused it.

**How it showed.** A program printed its results and hung. If the reader of the output paused for 15 s, or a remote launcher was stopped for 10 s, the bus exited with 0 and said that it did not know how the program ended.

**Cause.** The launcher's 30 s ran out after the bus's 35 s. It excused a wait for the reader twice: `AwakeClock` skipped it, and it was subtracted as well. And it did not tell the bus of a stop that it had not counted.

**Fix.** `AwakeClock` takes the wait out before it skips anything, for the plant too. The launcher tells the bus when its count starts and whenever it falls behind, and the bus counts its 35 s from the last such notice.

**Cost.** The bus may wait up to 35 s longer for a launcher that falls silent.

**Left.** A remote launcher that stays stopped until those 35 s are over cannot be told from a lost one. Its programs' ends are then "not judged".

**Wrong guess.** The first test passed without the fix: its clock leapt faster than the bus looked.

**Test.** `test_patience.py`: `test_a_pause_hides_no_program_that_never_exits`.
