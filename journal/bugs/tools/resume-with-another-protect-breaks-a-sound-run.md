# resume-with-another-protect-breaks-a-sound-run

**Found by** a tester (a model), at 54b18277.

**How it showed.** A resume with a wider `protect` broke Timeliness in the part before it.

**Cause.** The whole run was judged by the latest `protect`.

**Fix.** Each part keeps its own.

**Left.** An outline of 0.6.0 has none for the parts that it sums up, so those still go by the latest.

**Cost.** None.

**Test.** `test_a_wider_protect_does_not_reach_back_into_earlier_parts`.
