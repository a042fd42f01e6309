# replay-flies-a-whole-part-that-ctrl-c-ended-at-its-start

**Found by** a tester, a model that did not write the code.

**How it showed.** After Ctrl-C at the start of an unpaced resume, `replay` flew that part for its whole planned duration.

**Cause.** The journal learnt of the shorter duration only at the next visit, and the part ended before that.

**Fix.** It is brought up to date at the end too.

**Cost.** None.

**Test.** `test_an_unpaced_part_that_was_interrupted_at_its_start_is_replayed_so`.
