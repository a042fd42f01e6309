# a-write-from-on-excluded-acts-late

**Found by** a tester of a change that made a plant's steps cheaper (a model). That change caused it, and no release has it.

**How it showed.** A program opened a valve in `on_excluded`, at a restart of the group. The plant had the input 6 ms later.

**Cause.** A step no longer woke programs that react, on the guess that they are never called in a sleep. An exclusion can come in one. The write was then held until the node woke, under `--eager` too.

**Fix.** The invariant: before a step, every program that may have run has had its turn. Only a C program that is driven by time, and asleep, cannot have run. No write is held any more.

**Cost.** Programs that react lose the 1.5 times that they had gained.

**Test.** `test_a_write_at_an_exclusion_that_comes_in_a_sleep_acts_from_its_instant`.
