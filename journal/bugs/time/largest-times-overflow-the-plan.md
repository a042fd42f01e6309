# largest-times-overflow-the-plan: limits that held only one at a time

**Found by** a reviewer, a model, in 0.6.0.

**How it showed.** A deadline or jitter of 1e9 ms ended a run with `std::bad_alloc`. That deadline with 10,000 ppm, and 1,000 omissions, each overflowed a product.

**Cause.** A stream had room for a receipt of every release in its deadline, and the products were too narrow.

**Fix.** A stream has at most 2^20 receipts, which is more than its queue and the bus can fill. The products are wider, or split.

**Cost.** None.

**Test.** `test_the_longest_times_need_little_memory`. Only a sanitizer shows the overflow in the analysis, and it has no test.
