# ignored-sigchld-makes-runs-pass

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** Under a parent that ignores `SIGCHLD`, a run that broke a promise exited with 0, and a fleet never ended.

**Cause.** `waitpid` failed, and its status stayed 0. Python's `subprocess` does the same, so `Simulation` had the bug too.

**Fix.** `main` resets the signals, and a lost status throws. See [what a process inherits](../../what-a-process-inherits.md).

**Test.** `test_the_result_is_the_same_under_any_parent`, in `tests/system/hosting/test_inheritance.py`.
