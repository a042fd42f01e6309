# pool-server-never-catches-up

**Found by** failing one server after another under a busy campaign.

**How it showed.** A server had come back empty, and `pool status` called it up. When another died 19 s later, the pool stopped until that one was back.

**Cause.** The engine can give an empty server a snapshot with the wrong term, after which that server refuses every entry.

**Fix.** A server is up only once it stores what is written now, and one that stays behind has a new snapshot taken. [The pool's entry](../../pool.md#servers-that-are-slow-to-come-back) has the trials.

**Test.** `test_pool_faults.py`: `test_a_server_is_up_only_once_it_has_caught_up`. The wrong snapshot needs a pool that has been idle for minutes, so only `bench/pool_returns.py` meets it.
