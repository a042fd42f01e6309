# status-and-watch-forget-a-failure

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/status-and-watch-forget-a-failure`.

**How it showed.** A failed vehicle was `no_result` once its bus had died, and `ok` while it was resumed.

**Cause.** Without a summary nothing was read, and a live bus told only of its own part's programs.

**Fix.** Both now take the failures of all parts from the record.

**Cost.** None.

**Test.** `test_status_shows_a_failure_after_its_bus_has_died_and_in_a_resume`.
