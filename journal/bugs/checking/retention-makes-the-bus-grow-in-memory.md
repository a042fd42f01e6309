# retention-makes-the-bus-grow-in-memory

**Found by** a stress test (a model that did not write the code).

**How it showed.** With a week's retention, the bus process of `six-nodes` grew by 100 KiB a second, or 8.5 GiB a day.

**Cause.** The disks' log may begin anywhere within the retention time, so the checker kept a hash of each position in it.

**Fix.** The hashes first moved to a temporary file. They are now [folded into sums](../../bounded-records.md), and the disks cut their log only where a sum begins.
Folding alone would leave the span where the log begins unchecked, which was [an earlier bug](check-passes-wrong-log-under-retention.md).

**Test.** `BlockDigests.FindAChangeInTheSpanWhereTheLogBegins`, and the rest of `block_digests_test.cpp`.
