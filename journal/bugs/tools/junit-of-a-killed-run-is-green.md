# junit-of-a-killed-run-is-green

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/junit-of-a-killed-run-is-green`.

**How it showed.** `check --junit` gave a killed run no error.

**Cause.** It looked at `interrupted`, and not at `finished`.

**Fix.** The case `finished` has an error, `program` is skipped, and a skipped case lists all that was not judged.

**Cost.** None.

**Test.** `test_junit_has_an_error_for_a_run_that_was_killed`.
