# K76: a timed fault can miss the frame that it was written for (no breach)

**Found by** a reading of the tests (a model that did not write them).

**How K76 shows.** When frames move, an input whose faults are timed to the microsecond passes without meeting its case. That weakens a test, and breaks no promise.

**What guards against it.** `tests/corpus` aims 48 inputs afresh by what each frame is, and asserts each hit. The safety rules have tests that depend on no timing
([K67](../order/K67.md), [K75](../order/K75.md)), and CI plants bugs to see that tests catch them. The other timed inputs were not aimed again.
