# check-passes-a-skipped-position

**Found by** a tester, a model that did not write the checker. 0.4.0 has it too.

**How it showed.** With one `deliver` line left out of a sound history, Agreement was `held` in 38 of 62 tries, and nine exited with 0.

**Cause.** A member's jump was a gap only if another node had delivered the skipped position already. Otherwise it was left to be judged as a hole in the log, which the others then filled.

**Fix.** Every jump of a member is a gap, as it is for the outside checker. No promise lets a member cross even a restart without `excluded`. It costs nothing.

**Test.** `Agreement.CatchesASkipByWhicheverMemberIsAheadOfTheOthers`. Two tests of holes now require the gap too.

**The same kind.** A history with faults had 1,230 single lines deleted, doubled, swapped or renumbered. Both checkers failed the same ones. Those that pass only reorder lines that no promise orders,
double an `excluded`, or drop an `accept` whose sender then crashed. In 3,600 relentless runs the stricter check found no gap in the product.
