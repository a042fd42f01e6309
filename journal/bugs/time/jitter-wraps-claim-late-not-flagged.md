# jitter-wraps-claim-late-not-flagged

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A 2 ms stream with 70 ms of jitter was delivered at twice its deadline, unflagged. Its timely messages were flagged (K16).

**Cause.** A short frame's claim may be a whole jitter behind the submit, and the stamp comes round after 64 ms.

**Fix.** A stream has the short form only if its claim is then within a quarter of its deadline. A stamp lasts for at least half of one, so no claim can wrap while its sender runs.

**Cost.** Such a stream's frames are 20 bits longer. The analysis counts that, since it reads the plan.

**Rejected.** Capping the staleness and keeping the short form: the analysis would then have to count a share of long frames that depends on the application.

**Test.** `test_a_message_far_into_its_jitter_is_flagged_just_when_it_is_late`.
