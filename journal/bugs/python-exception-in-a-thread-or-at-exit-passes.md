# python-exception-in-a-thread-or-at-exit-passes

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/python-exception-in-a-thread-or-at-exit-passes`.

**How it showed.** An assertion that failed in a thread or in `atexit` was printed, and the run passed.

**Cause.** Python only prints those.

**Fix.** Its two hooks now note a stray failure, as in c-check-that-fails-at-the-end-passes. They are set as a node or plant imports `kestrel`. The cause is listed as `assertion` or `exit`, since `exception` means that the node crashed.

**Cost.** None.

**Test.** `test_an_exception_that_python_only_prints_fails_the_run`, `test_a_threads_exception_outlives_a_crash_of_its_node`.
