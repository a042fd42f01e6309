# bus-gives-up-on-a-launcher-that-kills-slowly

**Found by** the lead developer (a model), from a failure in CI.

**How it showed.** `test_a_pause_hides_no_program_that_never_exits[launcher]` failed once under load: the bus said that the launcher "has not said how its program ended", and named no hang.

**Cause.** The launcher counts 30 s and the bus 35, and the launcher spoke up only when its own count had skipped. So 5 s lost outside its loop went untold: between its first notice and the start of its clock, or while it killed and reaped the program. Which of the two met the test is not known.

**Fix.** The launcher speaks every second while it waits, so the bus always has its whole patience left. `AwakeClock::skipped` is gone.

**Wrong guess.** That a TCP reset threw the last notice away. The bus sends nothing after `finished`, so the launcher closes with nothing unread.

**Cost.** Up to 30 more notices at the end of a run whose program lingers.

**Test.** `test_a_pause_hides_no_program_that_never_exits[launcher as it kills]` stops the launcher at its `kill` for 15 s of a leaping clock. It failed without the fix.
