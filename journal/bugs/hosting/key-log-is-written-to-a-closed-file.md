# key-log-is-written-to-a-closed-file

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** `SSLKEYLOGFILE` had one connection of seven.

**Cause.** GnuTLS keeps the file open, and a forked node closes every descriptor.

**Fix.** Our own function opens the file for each line.

**Test.** `test_the_key_log_has_every_connection`, in `tests/system/hosting/test_inheritance.py`.
