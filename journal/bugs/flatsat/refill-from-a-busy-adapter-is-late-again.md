# refill-from-a-busy-adapter-is-late-again

**Found by** CI.

**How it showed.** A stored stock run, which took 1,442 ms to refill a disk, takes 1,681. The promise allows 1,651.

**Cause.** The holder twice took the new disk's computer for absent, and dropped the page under way. Once was when that computer's earlier life left the view. The other was when a round ended while its rinse kept its list back.

**Fix.** A blank disk that has given notice counts as present in both cases. The refill takes 1,355 ms.

**Cost.** If that computer has really died, pages go on until the next round.

**Test.** `test_a_run_that_once_broke_a_promise_keeps_them[refill-from-a-busy-adapter]`.
