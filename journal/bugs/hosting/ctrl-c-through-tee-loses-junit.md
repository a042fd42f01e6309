# ctrl-c-through-tee-loses-junit

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** Ctrl-C on `kestrel run ... | tee` left no JUnit file.

**Cause.** `SIGPIPE` ended the run at its next line. A full disk or a hangup cost the results too.

**Fix.** Commands that keep their results in files drop what they cannot print, and a hangup winds a run up. See [what a process inherits](../../what-a-process-inherits.md).

**Test.** `test_the_result_is_the_same_under_any_parent`, in `tests/system/hosting/test_inheritance.py`.
