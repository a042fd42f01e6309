# decode-stops-at-dropcount: candump's own notice ended the decoding

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** Status 2 at a `DROPCOUNT:` line, with the rest undecoded.

**Cause.** Only blank lines and comments were skipped.

**Fix.** Such lines are counted, and give one remark if they concern the vehicle's interfaces.

**Cost.** None.

**Test.** `test_decode_times.py`: `test_candumps_notice_of_a_drop_is_a_remark`.
