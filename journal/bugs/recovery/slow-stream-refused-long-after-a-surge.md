# slow-stream-refused-long-after-a-surge

**Found by** a follow-up of leads in the core (a model that did not write the code).

**How it showed.** A stream with 100 ms of jitter was refused as `over_rate` 1.8 s after a surge, on its schedule.

**Cause.** The surge used up the bucket's room for jitter, which drains by 1% of the time.

**Fix.** The bucket is emptied when a submit follows a pause as long as the schedule's shortest, at most once in 500 ms.

**What failed.** The room was first given back at any overflow with none in the 500 ms before. A tester showed that a fresh surge then got twice its burst,
which its guardian held in the mailboxes, and the node's other streams were late (surge-starves-its-senders-other-streams).

**Cost.** A stream that exceeds its rate can gain a third of a release twice a second, which the analysis does not count.

**Left.** A stream whose jitter is over a third of its period is left as it was, since emptying its bucket could outrun its guardian.
With 400 ms of 1,000, none of 129 seeds had a late refusal.

**Tests.** `test_a_slow_stream_on_its_schedule_is_not_refused_for_an_old_surge`, `test_a_surge_gets_no_more_than_its_jitter_allows`.
