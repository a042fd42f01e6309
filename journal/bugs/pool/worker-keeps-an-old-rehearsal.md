# worker-keeps-an-old-rehearsal

**Found by** the test below, once, on an overloaded machine.

**How it showed.** A program read a clock that had ticked since its rehearsal. The submitter posted the job again with a rehearsal that asks for less, but the worker refused that too, and the command gave up.

**Cause.** By reading only, since it did not happen again. A worker kept the rehearsal with the job's files, which it clears only while no lane uses them. A refusal of the first posting could also be counted against the second.

**Fix.** A worker is judged by the present rehearsal, which it reads for each try. A refusal belongs to the posting that was tried.

**Test.** `test_a_clock_that_ticks_between_the_rehearsal_and_the_workers_is_no_other_input`. It cannot force the race.
