# pool-fails-a-vehicle-whose-program-handles-sigterm

**Found by** a tester, a model that did not write the code.

**How it showed.** A program that answered a shutdown's SIGTERM with `sys.exit(0)` failed its vehicle for good.

**Cause.** A kill was known only by how the process died.

**Fix.** The library wraps a program's handler of SIGTERM or SIGINT, and notes a signal from another process in the page that it shares with its launcher. An exit with 0, or 128 plus the signal, then counts as a death by it.
Any other status or exception is still a failure, so a handler hides no bug. Our first try looked only at the status, but `sys.exit` in a callback ends Python's process with 2.

**Cost.** On one machine too, that exit of a node is now a crash from outside. A program that takes signals through `sigwait` or a descriptor is not covered.

**Test.** `test_pool_workers.py`: `test_a_program_that_exits_when_it_is_told_to_is_replayed`.
