# K21 (a position that a member lacks at the end)

**Found by** a reading of the manual against the interface (a model that did not write either).

**How it showed.** Both checkers excused a correct member that lacked a position from the run's last 20 ms. The interface has no such excuse.

**Cause.** The old core could end with a commit on its way. On one channel every member delivers at the same frame.

**Fix.** The excuse is gone from both. No campaign seed of 1,500 needed it.

**Left.** A babbler's removal has no limit in the interface. [Fetches](checker-does-not-judge-fetches.md) and [crosswise choices](many-crosswise-choices-give-a-false-alarm.md) have entries of their own.

**Test.** `Agreement.CatchesAMemberThatNeverDeliversTheLastPositionAlthoughNobodyAcceptedIt`, which asserted the excuse and now asserts the breach.
