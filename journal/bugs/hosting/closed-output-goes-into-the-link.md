# closed-output-goes-into-the-link

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** With standard output closed, programs' text went into the TLS socket.

**Cause.** The first descriptor that was opened got the number 1.

**Fix.** `main` and a user's program put `/dev/null` there first. See [what a process inherits](../../what-a-process-inherits.md).

**Test.** `test_the_result_is_the_same_under_any_parent`, in `tests/system/hosting/test_inheritance.py`.
