# hung-program-passes-over-tcp: a hang over TCP was no failure

**Found by** a test of the operator's tools (a model that did not write the code), at 59ef98c9.

**How it showed.** A program that slept for ever was restarted after 5 s, and the run exited with 0.

**Cause.** The bus cannot see a remote process, and took any silence for the network's.

**Fix.** Ten times a second the bus asks each remote launcher about its processes. A page that a program shares with its launcher says
whether it is in a turn. If so, `--stall-limit` applies, and otherwise the 5 s. The same cures a sound program that needed over 5 s for a
turn.

**Cost.** A few small messages every 100 ms. A program that was attached by hand over TCP has no launcher, so its silence is still a crash.

**Test.** `test_dying_programs.py`: `test_the_history_has_all_that_a_dying_program_was_told`, with `tcp`.

**Wrong turns.** The process's state alone cannot tell a hang from a node that sleeps because its turn never came.
