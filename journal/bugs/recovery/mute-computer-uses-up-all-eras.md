# mute-computer-uses-up-all-eras

**Found by** a test of the disks (a model that did not write the code).

**How it showed.** A computer that could hear and not send used up every era number in 213 s beside a blank disk. No group ever started again.

**Cause.** It made a higher call every 20 ms, each skipping 768 numbers, and recorded it.

**Fix.** No call replaces one that only lacks backers. A computer that has just started records none, so a reset loop uses none either.

**Still possible.** A computer that always dies between recording a call and backing it forces a new one each time.

**Test.** `test_calls_that_nobody_can_back_use_up_no_eras`.
