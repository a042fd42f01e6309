# check-state-is-forgotten-at-a-resume

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/check-state-is-forgotten-at-a-resume`.

**How it showed.** A program that rebuilt its state wrongly from the log passed after a resume, and failed after a power cycle.

**Cause.** The digests were only in the bus's memory.

**Fix.** The first digest of each position is appended to `logs/states.txt`, and read back at a resume. Saving at a part's end would lose those of a killed run. Lines from after the resume's time are dropped, since a restored backup uses their positions again.

**Cost.** One write for each position that is checked. The file is rewritten when it has twice what is kept.

**Test.** `test_a_state_is_compared_with_those_of_earlier_parts`.
