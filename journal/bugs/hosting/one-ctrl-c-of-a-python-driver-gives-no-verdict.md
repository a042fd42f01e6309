# one-ctrl-c-of-a-python-driver-gives-no-verdict: the driver's `SIGTERM` was a second request

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** One Ctrl-C to a script in a `Simulation` block left no summary and no results.

**Cause.** The run had the terminal's `SIGINT`, and since `second-sigterm-is-ignored` the `SIGTERM` of `__exit__` ended it at once.

**Fix.** `__exit__` sends `SIGUSR1`, which only ever winds a run up.

**Cost.** None.

**Test.** `test_patience.py`: `test_one_ctrl_c_of_a_driver_leaves_a_verdict`.
