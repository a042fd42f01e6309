# import-drops-can-fd-marks-silently

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/import-drops-can-fd-marks-silently`.

**How it showed.** A file with `VFrameFormat INT 0 15` became a classic vehicle, and a default `CANFD_BRS` of 0 got no remark.

**Cause.** Only labels were looked at, and every default of 0 was taken to mean nothing.

**Fix.** 14 and 15 mean CAN FD, and that default is listed among what is not carried over.

**Cost.** None.

**Test.** `test_a_frame_format_may_be_a_number`, `test_a_bit_rate_switch_that_is_off_by_default_gets_a_remark`.
