# python-exception-in-a-thread-or-at-exit-passes

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/python-exception-in-a-thread-or-at-exit-passes`.

**How it showed.** An assertion that failed in a thread or in `atexit` was printed, and the run passed.

**Cause.** Python only prints those.

**Fix.** Its two hooks now note a stray failure, as in c-check-that-fails-at-the-end-passes. They are set as a node or plant imports `kestrel`. The cause is listed as `assertion` or `exit`, since `exception` means that the node crashed.

**What failed.** A tester of the fix (a model) found that the first fix passed over every `SystemExit`, and a failed asyncio task (python-exit-in-a-handler-or-failed-asyncio-task-passes). Both now count. An `async def` callback is still never run, with only Python's warning.

**Cost.** None.

**Test.** `test_an_exception_that_python_only_prints_fails_the_run`, `test_a_threads_exception_outlives_a_crash_of_its_node`.
