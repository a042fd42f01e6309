# checker-demands-a-claim-while-a-reading-is-under-way

**Found by** a tester (a model that did not write the code), at 33d7a677, in the new [claims](../../gateway-claims.md).

**How it showed.** A sound run broke `reading-lost` while a slow reading waited behind a burst.

**Cause.** The checker demanded a claim after four removal times, whatever the deadline.

**Fix.** It adds the deadline.

**Cost.** It sees a missing claim later.

**Test.** `test_the_checker_demands_no_claim_while_a_reading_waits_behind_a_burst`.
