# second-round-makes-attitude-late-after-one-brief-cut

**Found by** a tester of [the fix for a missed veto](../order/briefly-cut-reader-delivers-vetoed-bytes-alone.md) (a model).

**How it showed.** With `reaction_us = 50`, cuts of 0.15 ms made the attitude messages of `six-nodes` take 2.36 ms, where they took 1.78.

**Cause.** With software that slow, no computer filled the vetoes' time. So every dispute ended in a silence and a second round.

**Fix.** Every computer then sends releases, since one alone would leave gaps. Those messages take 1.76 ms.

**Cost.** A few short frames in each dispute.

**Test.** `test_brief_cuts_of_one_computer_cost_no_deadline_with_slow_software`.
