# crash-at-a-resumed-first-view-breaks-recovery

**Found by** a model that was fixing the disks, and did not write the checker.

**How it showed.** A crash at `at_ms = 0` of a resumed run gave "was healthy and had a quorum, but was not a member 200 ms later".

**Cause.** The checker learns of a new life from its first line. A crash comes first within its instant, so a first line of that instant brought the node back.

**Fix.** A life that is named in the instant of its crash is over.

**Tests.** `Life.ThatCrashesInTheInstantOfItsFirstLinesIsOver` and `test_a_node_that_crashes_at_a_resumed_runs_first_view_owes_no_rejoin`.
