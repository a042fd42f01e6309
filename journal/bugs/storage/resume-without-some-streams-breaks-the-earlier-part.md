# resume-without-some-streams-breaks-the-earlier-part

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A run that had replaced a disk, and passed, was resumed without its attitude streams. Its first part was then `BROKEN`, for good, by a late refill or by refusals.

**Cause.** A changed vehicle has the whole record judged again. The spare capacity took the published overhead and the allowances from the latest vehicle, whose plan had not flown then. A resume that adds streams erred the other way, and excused more.

Looking for the same mistake found one more: with a longer `removal_ms`, an earlier claim of a segment became `reading-from-standby`.

**Fix.** A reader gives each part the vehicle that the record has for it, so stored runs gain too. The spare capacity, a gateway's waits and what it inherits go by that.
Other times are still those of the latest vehicle, where a longer `removal_ms` only loosens them. A resume was refused if the change took a breach out of the record, and is now also refused if it adds one.
No input is known that reaches that refusal, so it has no test.

**Cost.** Opening a record parses a few hundred bytes more for each resume, and one vehicle for each change.

**Tests.** `test_a_refill_is_judged_by_the_overhead_of_its_own_plan` and `test_a_longer_removal_ms_makes_no_earlier_claim_too_early`. Both fail without the fix.
