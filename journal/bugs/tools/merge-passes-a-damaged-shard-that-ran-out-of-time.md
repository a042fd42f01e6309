# merge-passes-a-damaged-shard-that-ran-out-of-time

**Found by** a model tester.

**How it showed.** `merge` skipped the damaged line that held a failure, and passed.

**Cause.** Damage showed only as missing items, and a lack of time excused all of those.

**Fix.** A lack of time excuses nothing in a damaged ledger, and a timed campaign refuses to go on from one. Each line now has a checksum, since a wrong digit would have passed too.

**Cost.** 17 bytes a line. Lines without a checksum are still read.

**Test.** `test_a_damaged_line_is_not_excused_by_a_lack_of_time`, in `tests/system/tools/test_seen_failures.py`.
