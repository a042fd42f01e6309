# pool-server-with-a-new-name-never-catches-up

**Found by** the pool's developer, a model, on a tester's lead.

**How it showed.** One of three servers was replaced by another name in `KESTREL_POOL`. It stayed `catching up`, and the pool stopped when a second died, although two were running.

**Cause.** The engine kept the old server as the third holder of every stream.

**Fix.** A server that is slow to catch up has the engine remove any that is offline and no longer listed. The streams then move to it.

**Cost.** None.

**Test.** `test_pool_faults.py`: `test_a_server_with_a_new_name_takes_the_place_of_the_old_one`.
