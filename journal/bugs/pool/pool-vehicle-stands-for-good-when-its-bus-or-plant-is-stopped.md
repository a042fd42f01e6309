# pool-vehicle-stands-for-good-when-its-bus-or-plant-is-stopped

**Found by** a tester, a model that did not write the code.

**How it showed.** After SIGSTOP of its bus or plant, a vehicle stood for good, and its standby did not take over.

**Cause.** The deed and the lease were renewed whether or not the flight moved.

**Fix.** A worker continues any process of a task that it finds stopped twice, 5 s apart. That covers campaigns and the runner too. We preferred it to a replay, which would lose a vehicle that cannot be replayed,
although the stop has changed nothing in its history. A worker whose disk does not answer for two minutes hands its tasks back.

**Cost.** A task's process can no longer be held by a signal, only by a debugger.

**Test.** `test_pool_workers.py`: `test_a_process_that_is_stopped_from_outside_is_continued`. The disk that does not answer has no test.
