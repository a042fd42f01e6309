# two-plans-run-at-once-after-a-stall

**Found by** a tester (a model that wrote none of the code).

**How it showed.** An old plan's only computer was stopped while a new plan's group began. It then went on with its era, and delivered 39 of the other group's frames as messages.

**Cause.** Another plan's founding only hushed a node until its own log moved again. A computer looked for strangers only in the 125 ms after its start, and only before it called an era.

**Fix.** A node that hears another plan's hello and then its founding gives up its log. One frame is not enough, since it may have been misread. A computer whose queue has overflowed listens as if it had just started, and strangers hold back the founding as well as the call.

**Cost.** With stock adapters, or after an overflow, a founding waits for two beats.

Two majorities that are cut off from each other as they found are [another entry](two-groups-that-begin-apart-both-run.md).

**Test.** `OtherPlan.AComputerThatStallsWhileAnotherPlansGroupBeginsStaysOut`.
