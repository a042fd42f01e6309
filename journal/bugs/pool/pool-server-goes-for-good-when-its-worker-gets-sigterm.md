# pool-server-goes-for-good-when-its-worker-gets-sigterm

**Found by** a tester, a model that did not write the code.

**How it showed.** SIGTERM to the worker's process alone ended `pool join` and its server, silently and with status 0.

**Cause.** The worker handed its tasks back and exited, and `pool join` passed on any exit.

**Fix.** It passes on only an error, and otherwise starts another worker.

**Cost.** None.

**Test.** `test_a_machine_stays_in_the_pool_if_only_its_worker_is_told_to_stop`.
