# status-says-copies-are-safe-without-a-group

**Found by** a test of the operator's tools (a model that did not write the code).

**How it showed.** With one computer down and one blank, `status` showed 0 and 0 while accepted messages were on one disk.

**Cause.** Only a member filled in its figures, and the default was 0.

**Fix.** A computer that is no member reports at least 1 of each. So does `status`, unless every computer of a view runs.

**Test.** `test_shortfall.py`: `test_status_without_a_group_does_not_say_0`.
