# replay-differs-after-an-interrupt-before-the-first-view

**Found by** a tester (a model), at 54b18277.

**How it showed.** A part that was interrupted as it started was replayed in full, with no warning.

**Cause.** Its duration was negative, which the replay took for none.

**Fix.** The journal has the instant of the interrupt, and the start ends there however the run is paced.

**Cost.** None.

**Test.** `test_a_part_that_was_interrupted_before_its_first_view_is_replayed_so`.
