# ctrl-z-at-the-end-blames-a-sound-program: a stop of the run counted against its programs

**Found by** a tester, a model that did not write the code, at 7c81d379.

**How it showed.** Ctrl-Z while a program printed its results, and `fg` 32 s later: "it had not exited 30 s after the run ended".

**Cause.** The launcher's, the bus's and the plant's deadlines were on the wall clock, although the program was waiting for the stopped one. So was the wait for a start.

**Fix.** All four use `AwakeClock`, which counts at most 250 ms between two looks. `--wait` stays on the wall clock, since it blames nobody.

**Cost.** On a host that starves the one who waits, a program that hangs is killed later.

**Test.** `test_patience.py`: `test_ctrl_z_gets_no_program_blamed`. A preloaded library sets the clock ahead, so that it need not wait.
