# A second outage erases the first one's gap

**Found by** a model tester of the gateways' new accounts of absences. 0.8.0 did not have it.

**How it shows.** Both buses fail for 40 ms, and 36 ms later for 15. A stream is told of none of its 7 lost readings. 15 of 98 such pairs were short.

**Cause.** The report of the first gap is refused in the second outage, and its count went among the frames of the absence. That gateway returned as the junior and forgot those, although the other was out when they came.

**Fix.** The invariant is that *a gateway forgets a frame only once the log has it, or the other gateway's word for it*. A refused report gives back its count as it was, and being the junior excuses nothing. See [Forgetting only at the other's word](../../gateway-doubts.md).

**Test.** `test_a_second_outage_erases_no_gap_of_the_first`.
