# log-passes-disks-of-another-run

**Found by** a test of the operator's tools (a model that did not write the code).

**How log-passes-disks-of-another-run showed.** `kestrel log` gave status 0 on another run's disks.

**Cause.** It compared only the positions of accepted messages.

**Fix.** It compares their streams and bytes too, and a disk with another run's mark counts as blank.

**Cost.** None.

**Test.** `test_log_fails_on_the_disks_of_another_run`, in `tests/system/storage/test_one_log.py`.
