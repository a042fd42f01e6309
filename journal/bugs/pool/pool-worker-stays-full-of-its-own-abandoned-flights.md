# pool-worker-stays-full-of-its-own-abandoned-flights

**Found by** a tester, a model that did not write the code.

**How it showed.** A disk that was short of room for 2 s stayed full, and the fleet stood still.

**Cause.** A flight's folder was deleted by its runner, which is killed when a task is handed back.

**Fix.** Each runner has a folder of its own, which the worker deletes. A disk that fills counts as a refusal, so a vehicle that can never fit ends its command with 2, and does not fill it for ever.

**Cost.** None.

**Test.** `test_pool_workers.py`: `test_a_flight_that_is_abandoned_leaves_no_folder`.
