# stalled-leaders-restart-the-group-early (open)

**Found by** `test_every_promise_holds`, at seed 9 of `stalled-leaders`, once the fixes of the veto and the carry had moved its frames. Seed 4 had failed before them, and now passes.

**How it shows.** The group restarts 55 ms after the cuts and pauses begin, and no fault excuses that.

**Cause,** as far as it was traced. After one carry only a single computer is a member. The log forks again before the others have rejoined, all five stand, and none asks a question. Why none does was not found.

**How often.** Of 24 seeds, one failed before those fixes and two after. Of 24 of `short-cuts`, two failed before and two others after.

**Test.** `harsh.stalled-leaders-9`.
