# merge-passes-a-stale-shard-of-new-vehicles

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/merge-passes-a-stale-shard-of-new-vehicles`.

**How it showed.** `merge` passed a shard that was two resumes behind (K35).

**Cause.** A shard whose vehicles were all new had a count of resumes from 0 to a million.

**Fix.** It takes the count from the folder's other vehicles, which have flown this part or are about to.

**Left.** Which of the two holds cannot be known, so such a shard can pass while it is exactly one resume off.

**Cost.** None.

**Test.** `test_merge_refuses_a_shard_of_new_vehicles_that_is_behind`. `test_merge_refuses_new_vehicles_that_are_one_resume_behind` is expected to fail.
