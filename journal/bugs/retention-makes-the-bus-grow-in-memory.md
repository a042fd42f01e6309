# retention-makes-the-bus-grow-in-memory

**Found by** a stress test (a model that did not write the code).

**How it showed.** With a week's retention, the bus process of `six-nodes` grew by 100 KiB a second, or 8.5 GiB a day.

**Cause.** The disks' log may begin anywhere within the retention time, so the checker kept a hash of each position in it.

**Fix.** It still keeps them, but all except the last 32 blocks are in a temporary file, whose room is used again. So every check is as it was. Memory now grows as it does without a limit.

**Not built.** Folding the young blocks, which would leave the block where the log begins unchecked. That was [an earlier bug](check-passes-wrong-log-under-retention.md).

**Test.** `ShelvedDigests.FindAChangeInTheBlockWhereTheLogBegins`, and the rest of `shelf_test.cpp`.
