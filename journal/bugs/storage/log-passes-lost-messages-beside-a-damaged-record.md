# log-passes-lost-messages-beside-a-damaged-record

**Found by** a tester (a model), at 54b18277.

**How it showed.** `log` exited with 0 on cut disks, if the record was damaged too.

**Cause.** It only warned that it could not tell.

**Fix.** It prints the log, and exits with 2.

**Cost.** A script that wants the log of a damaged run with status 0 must give `--vehicle`.

**Test.** `test_log_does_not_pass_beside_a_damaged_record`.
