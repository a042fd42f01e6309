# decode-clock-step-flags-late: a host's clock made messages late

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** One stray timestamp, or a clock set back, froze `t` and flagged all that followed. Whole milliseconds flagged a third.

**Cause.** Time was the highest timestamp so far, and was trusted like a node's own.

**Fix.** A stray timestamp is replaced, and a step back is taken out. `late` is `null` around either, around frames that are closer than their length, and where the listener's clock needs a correction that no drift explains. Only that shows a step forwards, and only afterwards, so lines are held back for two leases.

**Cost.** A capture with software timestamps has no `late` flags at all.

**Test.** `test_decode_times.py`: `test_a_wrong_timestamp_makes_no_message_late_and_time_goes_on` and `test_timestamps_in_whole_milliseconds_settle_no_flag`.
