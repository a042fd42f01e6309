# decode-flags-pulse-vehicle-late: a vehicle with a pulse line decoded as late

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** Nearly every delivery had `late`, and none had in the history.

**Cause.** The listener waited for the time from the bus, which such computers never send. It was as blind after a snapshot.

**Fix.** An export's timestamps are its pulse line. On a bench, and just after a snapshot, `late` is `null`, with a remark.

**Cost.** Readers of decoded lines must expect `null`.

**Test.** `test_decode_times.py`: `test_an_export_is_late_just_where_the_history_is`, `test_a_bench_does_not_have_the_pulse_line` and `test_a_snapshot_makes_no_message_late`.
