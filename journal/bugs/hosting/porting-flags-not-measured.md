# porting-flags-not-measured

**Found by** a tester of the fixes for 0.5.0 (a model).

**How it showed.** Built with the flags in `docs/porting.md`, a sensor took 65,112 bytes of flash, where the page said 64 kB.

**Cause.** `port/measure.py` had gained flags to keep a sensor in its flash, and nothing compared the two.

**Fix.** The page prints the measured flags. Its table had also left out the slowest computer, `fc-b`, and now covers the same nodes as `docs/figures.md`. **Cost.** None.

**Test.** `test_the_manual_prints_the_flags_that_are_measured`.
