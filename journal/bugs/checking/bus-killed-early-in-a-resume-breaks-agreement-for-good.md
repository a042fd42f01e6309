# bus-killed-early-in-a-resume-breaks-agreement-for-good

**Found by** a model tester.

**How it showed.** A resumed run with a state was killed in its first quarter of a second. The next resume reported that a replica had loaded an image that nobody saved, and stored that breach.

**Cause.** A part that dies before its first chunk ends at the same time as the one before it. The checker keeps parts by their ends, so it saw only the finished one, and did not allow for a lost tail.

**Fix.** The invariant is that *every part that broke off is known as one*. The checker keeps the ends of such empty parts too. The finished part still owes all its outcomes.

**Cost.** None is known.

**Test.** `test_a_part_that_left_nothing_in_the_record_may_have_saved_a_state`.
