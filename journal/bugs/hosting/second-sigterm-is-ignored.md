# second-sigterm-is-ignored: only `SIGINT` was counted

**Found by** a test of the operator's tools (a model that did not write the code), at 59ef98c9.

**How it showed.** The run went on until a held node's stall limit.

**Cause.** The handler escalated only `SIGINT`.

**Fix.** Both count. A `SIGTERM` within 100 ms of the first signal is the same request, since `timeout` sends its signal twice.

**Cost.** None.

**Test.** `test_lost_links.py`: `test_a_second_signal_ends_a_run_that_a_program_holds_up`.
