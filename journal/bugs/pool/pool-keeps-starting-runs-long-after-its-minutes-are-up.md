# pool-keeps-starting-runs-long-after-its-minutes-are-up

**Found by** a model tester.

**How it showed.** An aimed campaign of 3 s had not ended after 80 s.

**Cause.** Workers did not know the deadline, and the command waited for a first whole family.

**Fix.** Each task carries the deadline, as a date and as a span, and ends at the sooner. A result that is cut short is accepted only once the command's own time is up.

**Cost.** A worker whose clock is ahead has its last tasks run again.

**Test.** `test_a_pool_keeps_to_its_minutes_and_goes_on_likewise`, in `tests/system/tools/test_seen_failures.py`.
